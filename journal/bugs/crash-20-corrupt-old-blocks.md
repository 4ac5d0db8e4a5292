# crash-20: a corrupt old block on each of two producers stopped finality

**Found by** a model testing the operator's tools.

**Symptom.** All nodes started together. Two producers repaired their blocks, but kept the recovery flag, and only "Two producers lost for good" ended that.

**Cause.** The replay ended before the corrupt block, so the stored entries did not connect. The producer then discarded its accepted tip and set the flag, although it had lost no vote.

**Fix.** It keeps the tip, the stored final seal and the entries after it. It votes once it has fetched the blocks up to that seal and connected those entries. Serving the archive during the replay was rejected: it fails if the peer starts later.

**Test.** `TestCorruptOldBlocksNeedNoOperator` in the simulator.

**Cost.** If no producer has a good copy of the block, the producer does not vote until a backup supplies it.
