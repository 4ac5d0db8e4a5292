# ops-15: after a first start on a full disk, d2651fa still deleted the index files

**Found by** a model testing the version of a producer's directory, which security-11 raised.

**Symptom.** A producer was upgraded on a full disk, got space, and wrote index files of version 2. d2651fa, started on it afterwards, deleted them as corrupt before it refused the producer's state.

**Cause.** The start ignored the failed write of `identity.json`, and only the next start tried again.

**Fix.** The producer repeats that write until it succeeds.

**Test.** `TestDirectoryVersionIsRaisedOnceTheDiskHasSpace` in `internal/node`, which fails without the retry.

**Cost.** None.
