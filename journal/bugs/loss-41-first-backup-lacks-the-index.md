# loss-41: the backup that found a lost block still omitted its index

**Found by** a model testing the fix of [loss-40](loss-40-backup-lacks-the-index-of-a-lost-block.md), which was incomplete.

**Cause.** A backup copied the index files below the floor of the complete history. That floor passes a lost block only once both peers have refused it.

**Fix.** It copies the index files up to the last gap in the blocks that it has copied.

**Test.** `TestBackupHoldsTheIndexOfABlockThatIsStillMissing` in `internal/storage/archive` failed without the fix. The finder's script passes with a peer down. **Cost:** such a backup is larger.
