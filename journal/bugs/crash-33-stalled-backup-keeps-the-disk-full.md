# crash-33: a stalled backup kept a full disk full

**Found by** a model testing the fix of [loss-43](loss-43-retention-empties-a-running-backup.md), which caused it. It was never on a released build.

**Cause.** The delay of the retention ended at a stored height, which stands still on a full disk. Each overlapping backup also began a delay of its own, so together they had no end.

**Fix.** It ends at a final height, and backups that overlap share that of the first.

**Tests.** `TestHoldEndsOnAFullDisk` and `TestOverlappingBackupsDoNotExtendAHold` in `internal/storage/archive` failed without the fix.

**Cost.** A backup can fail because an earlier one has stalled. A disk with less room than the delay needs is still full until the delay ends.
