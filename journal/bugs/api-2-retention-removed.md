# api-2: -32005 for good after the retention was raised or removed

**Found by** a model testing backups, restores and upgrades.

**Symptom.** After a restart of all producers, unknown hashes, pruned payments and listings were refused as unavailable.

**Cause.** Only the setting, or a peer that still had it, said that the deleted blocks were pruned. Without either they looked like blocks that had yet to be copied.

**Fix.** A start derives the floor from the files: a block was pruned if it is not stored, and is in the pruned index or is indexed and precedes all block files. A stored floor was rejected, because existing disks and backups lack it.
The backfill still asks the peers for those blocks. That derivation took a lost file for a pruned one, so [loss-21](loss-21-lost-file-counts-as-pruned.md) added the stored floor after all.

**Test.** `TestPrunedBlocksStayPrunedWithoutTheRetention` in `internal/storage/archive`.

**Cost.** None. A disk of which v0.1.0 deleted the index too shows no such trace until this version has pruned once, so it needs its retention until then.
