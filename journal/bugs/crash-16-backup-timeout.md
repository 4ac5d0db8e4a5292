# crash-16: a backup waited for ever

**Found by** a model testing public bug reports. The two faults of `restore` below were seen once.

**Symptom.** `zanzibar backup` never returned if the producer was paused.

**Cause.** The request had no timeout. A fixed one cannot work: the scrub before the first byte takes as long as the history is large.

**Fix.** The producer sends status 102 at most once a second while the scrub and the snapshot advance. The command fails after 60 s without that or a byte. It counts
ticks, not elapsed time, so that a pause of the command itself does not fail it.

`zanzibar restore` ignored its first SIGINT, because it never read the context that the signal ends. A killed one left `archive.restoring`, which only another restore
deleted. Opening the data directory now does.

**Tests.** `TestBackupFailsIfTheProducerFallsSilent` and `TestBackupWaitsWhileTheProducerReportsProgress` in `cmd/zanzibar`, `TestRestoreEndsAtItsFirstInterrupt` in `test/operations`,
and `TestStartDeletesTheFilesOfAKilledRestore` in `internal/storage/archive/backup`.

**Cost.** A producer of an earlier release sends no progress, so back it up with that release's program if its scrub takes over 60 s.
