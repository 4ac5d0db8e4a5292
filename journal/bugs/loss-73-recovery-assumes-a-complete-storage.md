# loss-73: a recovery assumed that the storage has every block below its snapshot

**Found by** a model testing the recovery's fixes. All producers were lost during the first upload of a chain. The plan named no gap, and `apply` did not ask for the collected backup.

**Cause.** The planner counted the blocks up to the storage's snapshot without a listing, and looked for missing ones only if a producer's evidence gave a floor. `apply` listed only the ends of a range, which is just what a backlog has.

**Fix.** `collect --history` lists the storage into its evidence. Every block from the storage's first on must be there, on a disk, in a backup or in the evidence, also an expired one. Otherwise the plan needs `--accept-loss-after`. `apply` lists whole ranges.

**Tests.** `TestPlanRefusesAGapBelowTheSnapshotOfTheStorage`, `TestBackupIsRequiredForAGapInsideTheStorage`.

**Cost.** One request per 1,000 blocks in the collection, 16 at a time.

**Limit.** Without a producer's evidence, blocks before the storage's first count as pruned.
