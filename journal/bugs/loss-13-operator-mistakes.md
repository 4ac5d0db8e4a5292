# loss-13: three operator mistakes lose final blocks

**Found by** a model reading the documents: `clear-recovery-mark` on both replacements, `prepare-first-start` on a lost disk, and a bundle's first `data/` installed again.

**Cause.** Each gives a disk without its votes and without the recovery flag, and such a disk voted after one answer.

**Fix.** That of [loss-10](loss-10-unwitnessed-rollback.md). A cleared disk, and one that has never voted, are never proven current, and `confirm-disk` refuses both. They catch up with both peers before they vote.

**Tests.** `TestTwoClearedDisksFormNoQuorumWithoutTheSurvivor`, and `TestUnwitnessedRollbackDoesNotVote/first_data_directory`, whose disk is what the other two mistakes produce.

**Cost.** A new chain, and both procedures for lost producers, need all three producers running.
