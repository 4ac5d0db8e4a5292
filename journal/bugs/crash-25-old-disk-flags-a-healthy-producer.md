# crash-25: after a restore, an old disk got a healthy producer flagged

**Found by** a model testing the disk versions of [loss-10](loss-10-unwitnessed-rollback.md), which caused it.

**Symptom.** After "All producers lost", a producer started first on its disk of the replaced chain. It exited, as it should, but a healthy peer had set its recovery flag by then. Once the old disk was emptied, two producers had a flag, and finality stopped.

**Cause.** A disk's version followed only the epochs that its peers reported. Both peers of the first cleared producer are freshly restored and report none, so it passed for a new chain and kept version 0. The old disk knew a greater one.

**Fix.** A cleared producer always takes a version, above its own promised epoch, which is of the new generation. The finder wrote the patch.

**Test.** `TestClearedProducerTakesADiskVersionAboveThoseOfTheReplacedChain` in `internal/producer/rotation`, which fails without the fix.

**Cost.** None.
