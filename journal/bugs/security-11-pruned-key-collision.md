# security-11: two hashes can share one key of the pruned index

**Found by** a model reading the code and its documents.

**Symptom.** A hash with the first 62 bits of a pruned payment got "cannot tell whether the payment is final: its hash prefix matches", not null. A payer can sign two such payments in about 2³¹ tries, and anybody can make up such a hash.
The status page showed `final` for it.

**Fix.** The status page shows the error. The index has a second item for each payment, with the last 62 bits of its hash, and a marker for each block that has such items (`history/hashsuffix.go`).
A match in a pruned block counts only if the second item matches too, so a collision takes about 2⁶² tries. The marker lets old and new blocks share a file, and travel between producers and in backups unchanged.

| Other option | Why not |
| --- | --- |
| Keys salted with a secret | It saves the space, but each lookup would try the salt of every disk that ever wrote a part of the index. |
| Adding the second item when a block is pruned | A block leaves the retention, and may be deleted, long before its index file is condensed. |

Index files have version 2. An earlier release deletes a file of an unknown version as corrupt, so one failed downgrade would destroy the pruned index. A producer's data directory therefore has version 2 as well, which such a release refuses first.

**Tests.** `TestOtherHashWithThePrefixOfAPrunedPaymentIsAbsent` in `internal/storage/archive`, `TestLookupWithoutAQuorumNeverDeniesAFinalPayment` in `internal/node/statuspage`.

**Cost.** 16 more bytes per payment: the index grows by a third, and the pruned index doubles. The status page shows an error for a pruned payment, with its block.

**What remains.** Blocks that an earlier release indexed keep 62 bits. The hashes of those that are pruned are gone, and indexing the others again would refuse lookups for as long as that takes.
So a receiver must still treat a match as no evidence. `TestOtherHashIsExcludedFromABlockThatAnEarlierReleaseIndexed` in `internal/storage/history` is expected to fail.

**No fix is possible for a block that is pruned.** Two chains that differ only in the later bits of that hash leave the same index, so any program gives both one answer. In one of them the payment is final, so that answer cannot be null. The error claims nothing.

A block of such a release that is still retained at the upgrade could get its second items before it expires. That needs a rewrite of its index file in the background, and a hold on the retention. It was not built.
