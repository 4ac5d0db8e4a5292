# loss-43: with a retention, a slow backup lacked proofs or retained blocks

**Found by** a model testing backups. d2651fa has it too.

**Symptom.** The command succeeded with no warning. After a restore, 20 of 20 preconfirmations were null, or retained blocks were missing.

**Cause.** The retention went on deleting files during the copy. The copy skipped a file that was gone, listed the certificates last, and judged its blocks by the floor at its end.

**Fix.** A running backup delays the deletion of block files, which also keeps their proofs (`pruninghold.go`). The delay ends after an eighth of the retention, and at least 1,024 blocks, which bounds the disk use of a stalled client. The backup fails if a file is then deleted. Copying the proofs first would have left the missing blocks.

**Tests.** `TestRetentionDeletesNothingThatABackupStillNeeds` and `TestStalledBackupFailsInsteadOfStoppingTheRetention` in `internal/storage/archive` failed without the fix. The first at first also read the stored blocks after the backup, and raced with the retention. It now reads the backup only.

**Cost.** During a backup, the disk holds up to that many more blocks. A slower backup fails.
