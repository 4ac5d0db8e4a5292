# client-126: a delegated payment was sequenced with its delegate's origin

**Found by** the simulator, in seed 4000000314, after unrelated changes of timing. One call's payment had two origins, so the mark of a repeat could be wrong.

**Cause.** A gateway took the delegating producer's origin only when it sent the first copy. In that run it had no leader for 500 ms, and sent the copy with its own origin.
The likely reason is that the delegated call had ended by then; that was not traced.

**Fix.** It takes the origin when the delegated payment arrives.

**Test.** That seed of `TestRandomSeedsOfFiveProducers` failed without the fix. There is no scripted test.
