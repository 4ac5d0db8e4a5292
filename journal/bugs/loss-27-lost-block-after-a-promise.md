# loss-27: a lost block becomes final between a generation's promise and its first vote

**Found by** a model reading the fix of [crash-11](crash-11-survivor-behind.md). It was shown on the state machine only: on real processes the window is about one round trip.

**Cause.** A producer forgot the final positions of earlier generations only with its first vote. After its promise, the candidate could open without a lost block while a gateway supplied that block to the promising producer, which then held another final chain.

**Fix.** The promise enters the generation. So that the lost blocks still get their two intervals to turn up, a producer waits for them before it promises, as the candidate does before it opens.
A third producer that is cut off and takes such a block is stopped by the fix of [loss-25](loss-25-replaced-disk-joins.md).

**Test.** `TestLostBlockDoesNotBecomeFinalAfterThePromiseOfANewGeneration` in `internal/producer/rotation`.

**Cost.** None outside "Two producers lost for good", where the wait of two intervals may now be the promising producer's.
