# loss-77: a replaced chain's snapshot hid the storage's blocks from a second recovery

**Found by** a model testing the recovery's fixes. A first recovery went on without the storage, and all producers were lost again before they had a snapshot. The plan offered only block 0.

**Cause.** The extraction took the newest authentic snapshot. The recovered chain had not reached its block, so the objects there still agreed with it. The planner rightly discarded it, and had nothing earlier.

**Fix.** The extraction skips a snapshot if the newest block under `replaced/` up to its height now has a signed object of a later generation.

**Test.** `TestSnapshotOfAReplacedChainHidesNoBlockOfTheRecoveredOne`.

**Limit.** While the storage holds the replaced chain's higher blocks, the plan takes them for a possible loss, and asks for `--accept-loss-after` with the block that it keeps.
