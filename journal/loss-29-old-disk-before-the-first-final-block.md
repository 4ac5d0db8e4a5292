# loss-29: an old disk runs if the new generation has no final block yet

**Found by** a run of CI, in which `TestOldDiskOfAReplacedChainIsStoppedByOnePeer` stopped a producer 27 ms after the restored chain had its first quorum. It is open.

**Symptom.** A producer then started on its disk of the replaced chain, and ran for the 60 s that the test waited. It had its recovery flag, so it did not vote. Its own API probably serves that chain, as in loss-25.

**Cause.** Read from the logs: the solo blocks from before the new generation had become final at once, and were the peer's newest. One peer stops a producer only if its newest final block is of a later generation.

**Fix to try.** A comparison should name the generation that the peer has entered, and not that of its newest final block.

**Tests.** `TestOnePeerStopsAnOldDiskBeforeItsGenerationHasAFinalBlock` in `internal/storage/archive` is expected to fail. The process test took those solo blocks for the five new blocks of its setup. It now waits for five after them, with the same assertions.
