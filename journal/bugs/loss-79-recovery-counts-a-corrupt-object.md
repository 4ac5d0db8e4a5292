# loss-79: a recovery counted a corrupt object as a stored block, and dropped the brokers' copy

**Found by** a model testing the recovery's fixes. One object below the storage's snapshot was truncated, and all producers were lost before the scrub repaired it. The plan reported no loss, and the producers then lacked the block.

**Cause.** The collection took the [listing of the storage](loss-73-recovery-assumes-a-complete-storage.md) for its blocks, and the plan regains only those that the storage lacks.

**Test.** `TestPlanRegainsABlockWhoseObjectIsCorrupt`.
