# loss-18: restore printed a height below the restored chain's

**Found by** a model testing the operator's tools.

**Symptom.** `zanzibar restore` printed block 5, and payments of blocks 6 and 7 were final on the restored chain. A client that was told to pay again after block 5 paid twice.

**Cause.** It printed the snapshot's height, but the backup also held the blocks that were sealed while it was copied, and a start replays them.

**Fix.** That of [loss-4](loss-4-backup-index-surplus.md). A new backup has no block after its snapshot. For one of an earlier release, `restore` prints the last block that the replay reaches.

**Tests.** `TestBackupOfAGrowingChainEndsAtItsSnapshot` and `TestRestoreTruncatesABackupOfAnEarlierRelease` in `internal/storage/archive`.

**Cost.** None.
