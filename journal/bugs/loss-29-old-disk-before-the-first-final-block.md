# loss-29: an old disk runs if the new generation has no final block yet

**Found by** a run of CI, in which `TestOldDiskOfAReplacedChainIsStoppedByOnePeer` stopped a producer 27 ms after the restored chain had its first quorum.

**Symptom.** A producer then started on its disk of the replaced chain, and ran for the 60 s that the test waited. It had its recovery flag, so it did not vote.

**Cause.** The solo blocks from before the new generation had become final at once, and were the peer's newest. One peer stopped a producer only if its newest final block was of a later generation.
A running producer compared only after it had heard of a later generation, and a peer that restarts without a quorum announces none.

**Fix.** A comparison names the generation of the peer's best quorum entry, which descends from its final block. The side with the earlier one exits, and for equal ones the final blocks' generations decide.
A producer also compares every second. Two peers of an earlier generation no longer outvote it.

The first plan was to name the generation that the peer has entered. It was dropped before any code: an old disk also hears of a generation, and would then have stopped a healthy producer.

**Tests.** `TestOnePeerStopsAnOldDiskBeforeItsGenerationHasAFinalBlock` in `internal/storage/archive`. The process test has its original setup again.
A variant of it that kills two producers 25 ms after the first quorum failed before the fix, and passes with it.

**Cost.** Archive protocol 4, and one small request a second from each producer to each peer.
