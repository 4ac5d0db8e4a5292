# loss-79: a recovery counted a corrupt object as a stored block, and dropped the brokers' copy

**Found by** a model testing the recovery's fixes. One object below the storage's snapshot was truncated, and all producers were lost before the scrub repaired it. The plan reported no loss, and the producers then lacked the block.

**Cause.** The collection took the [listing of the storage](loss-73-recovery-assumes-a-complete-storage.md) for its blocks, and the plan regains only those that the storage lacks.

**Fix.** The collection reads the newest listed objects, and treats an unreadable one like a deleted one. `apply` does the same for the blocks that it would otherwise require from a backup or a disk.

**Tests.** `TestPlanRegainsABlockWhoseObjectIsCorrupt`, `TestPlanRefusesACorruptObjectWithoutAnotherCopy` and `TestBackupIsRequiredForACorruptObject`.

**Cost and limit.** Each check reads up to 65,536 objects or 1 GiB, which exceeds a broker's default retention of 64 MiB. An older corrupt object still counts as stored.
