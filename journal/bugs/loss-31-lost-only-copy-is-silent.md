# loss-31: the loss of the only copy of a block was silent

**Found by** a model testing the operator's tools.

**Symptom.** One producer kept all blocks, and its peers had a retention. After a bit of an old block flipped, `backup` exited 0 without that block and without a warning, and both metrics were 0.

**Cause.** A gap that every peer refused as pruned raised one floor. The backup, the metrics and the backfill all began above it.

**Fix.** The producer keeps the set of such blocks instead of a floor. A backup checks every block of its retention, and warns of those that no producer has. One that the producer had stored counts as under-replicated, so the alert fires.
The block still reads as pruned, and `wait_for_history` still returns, as nothing is left to copy. The metric knows the block from the index, so it forgets one whose index had not reached the disk at a restart.

**Test.** `TestLossOfTheOnlyCopyOfABlockIsReported` in `internal/storage/archive`.

**Cost.** A producer whose retention is longer than what the cluster still has warns at every backup.
