# ops-16: a refused command locked d2651fa out of its directory

**Found by** a model testing the version of a producer's directory, which security-11 raised.

**Symptom.** `restore`, `prepare-first-start` and `clear-recovery-mark` of the new program refused to act, but d2651fa could no longer start on that directory.

**Cause.** Opening the directory raised its version, before any check of the command.

**Fix.** Only a producer's start and a completed restore raise it.

**Test.** `TestDirectoryOfAnUpgradedProducerHasAVersionThatEarlierReleasesRefuse` in `internal/storage/datadir` requires that opening changes nothing. It fails if `Open` writes the raised version again.

**Cost.** None.
