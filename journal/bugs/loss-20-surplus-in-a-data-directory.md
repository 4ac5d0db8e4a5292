# loss-20: a data directory kept the surplus of an earlier restore

**Found by** the model that fixed [loss-4](loss-4-backup-index-surplus.md) and loss-5, from the code. That fix truncates backup files only.

**Symptom.** In a directory that d2651fa had restored, final payments at the surplus heights had no receipt, were missing from listings, or had the lost chain's certificate, also on the new release.

**Cause.** Nothing ever compared an index or a certificate with the block of its height.

**Fix.** `archive/surplus.go` checks an archive once, and then writes `archive/verified`.

1. A start deletes the index and the certificates above the newest block. It keeps a certificate that names a stored entry, which may be the only copy for the open block.
2. Each stored block's hash is looked up in both indexes. The mismatched range is cut out of the index files, and is indexed again. This precedes the retention, which would delete the blocks.
3. Each attached certificate whose entry the stored block lacks is deleted. A certificate from a peer gets the same check, or producers would copy the surplus back from each other.

**Wrong guess.** Step 1 looked sufficient. It repairs only a directory whose chain has not grown since the restore. Deleting whole index files was refused: they also cover pruned blocks, which cannot be indexed again.
The first version checked new archives too. Its reads then found a damaged block before the scrub, which did not count it, and `TestScrubRepairsTheActiveBlockFile` failed.

**Tests.** `TestSurplusAboveTheNewestBlockIsDeleted`, `TestSurplusBelowTheNewestBlockIsRepaired`, `TestSurplusCertificatesOfAPeerAreNotCopied` and `TestCertificatesOfStoredEntriesAreNoSurplus` in `internal/storage/archive`.

**Cost.** Once per archive, a few small reads per stored block, in a quarter of the time. The retention and index merges wait for step 2. The old answers last until it reaches the block.

**What remains.** Data that the earlier release has already deleted. A certificate that the surplus displaced on every producer is gone, and its payments keep their finality proofs.
A block that was pruned under a surplus is in no file, and nothing records which heights the surplus had, so its payments still read as never made.
`TestPaymentThatWasPrunedUnderASurplusIsNotDenied` is expected to fail.

## The denial

The data is gone, but answering "never made" was a choice. A pruned block whose index has format 1 now proves no absence: an unknown hash gives -32001, as after pruning by v0.1.0, until the operator sets `was_never_restored`.

| Where to record "an earlier release indexed this" | Verdict |
| --- | --- |
| A marker file, written at the first start without `verified` | Misses directories that 872b478 has verified already, and does not reach a replaced producer, which copies the pruned index. |
| The footer's version | Lost at the first merge. |
| The per-block item of format 2 | Only blocks with payments have it, so a new chain's first empty blocks look old. This was the first guess. |
| **Count items** | Format 2 has one suffix item for each payment item, and format 1 none. Two binary searches per file, cached, tell them apart. The property survives merges, copies and backups. |

The statement is a field of the configuration and not a file in the data directory, so that it survives a replaced disk.
It errs towards refusing: a block that d2651fa indexed, that 872b478 verified and that was pruned later counts as unverified too, because nothing recorded that order.

`TestPaymentThatWasPrunedUnderASurplusIsNotDenied` is now a regular test. It converts the index to format 1, which its first version did not need, and also checks a producer that copied the index.
