# ops-18: a refused command locked d2651fa out of an empty directory

**Found by** a model testing the operator's tools.

**Symptom.** A refused `restore` or `clear-recovery-mark` left an `identity.json` of version 2, and d2651fa's `restore` then failed.

**Cause.** The fix of [ops-16](ops-16-refused-command-raises-the-version.md) covered only a directory that had the file.

**Fix.** A directory without data gets version 1, until a start or a completed restore raises it.

**Test.** `TestOpenLeavesAnEmptyDirectoryToEarlierReleases` in `internal/storage/datadir`.

**Cost.** None.
