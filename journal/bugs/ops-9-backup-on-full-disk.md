# ops-9: a backup hung while the producer's disk was full

**Found by** a model testing the operator's tools.

**Symptom.** `zanzibar backup` printed nothing and never ended, so nothing reported that a scheduled backup was missing.

**Cause.** A snapshot is published only once the blocks up to its height are written, and the block writer waits for space without a bound.

**Fix.** The producer fails the backup after 15 s without progress of its snapshot, and says that the disk may be full. The command's [own timeout](crash-16-backup-timeout.md) covers any other wait.

The same model read two more faults. `backup` and `restore` loaded the node's certificate, which they do not use, and so refused to run once it had expired.
`restart_nodes` checked the other producers before it copied the program, not just before the restart. Both are fixed.

**Tests.** `TestBackupFailsWhileTheBlocksOfItsSnapshotAreNotWritten` in `internal/storage/archive`. `TestBackupOfAProducerWithoutAQuorumNeedsForce` and
`TestProducerIsNotRestartedIfAnotherFailsDuringTheCopy` in `test/operations`.

**Cost.** None.
