# loss-46: a slow backup omitted a corrupt block that expired meanwhile

**Found by** a model testing the fix of [loss-43](loss-43-retention-empties-a-running-backup.md), which was incomplete. d2651fa has it too.

**Cause.** The backup counted its lost blocks from the retention's floor at the end of the copy.

**Fix.** It takes the floor at its start.

**Test.** `TestBackupFailsForACorruptBlockThatExpiresMeanwhile` in `internal/storage/archive` failed without the fix. **Cost:** none.
