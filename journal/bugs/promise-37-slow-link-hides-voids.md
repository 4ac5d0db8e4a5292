# promise-37: a gateway with a slow link to the survivor showed no void mark

**Found by** a model checking a record against the promises. d2651fa has it too.

**Symptom.** With 150 ms each way to the only producer, a gateway held the void mark, but `zanzibar_getVoids` gave -32005 for as long as the test ran.

**Cause.** The call needed a barrier and also a proof of the last 250 ms, which that round trip never gives. [promise-36](promise-36-distant-producer-never-resubmits.md) lists the other uses of that bound.

**Fix.** For this call the barrier suffices: the leader answered a probe that was sent after the request, so an empty list is not stale. While late answers arrive, the call waits one interval longer for it.

**Rejected.** Returning the held marks when the wait fails. That list could lack a mark.

**Tests.** `TestLateBarrierServesOnlyAReadThatAllowsIt` in `internal/node` and `TestNodeFarFromTheSoloProducerShowsItsVoidMarks` in `walletapi`. Both failed without the fix.
On real processes, a read 4.5 s after the preconfirmation got the mark one round trip later, at 150 and at 400 ms each way.

**Cost.** A refusal of this call can come one interval later. With a round trip of a whole interval it is still refused: that gateway takes the producer for unreachable, and its sealed height stands still.
