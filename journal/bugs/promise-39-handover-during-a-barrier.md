# promise-39: with one producer down, a slow handover refused reads

**Found by** a model testing the fix of promise-33, which caused it.

**Symptom.** With the two running producers 100 ms apart each way, about 1% of the reads at `latest` got -32005.

**Cause.** Those reads now need a barrier. One that had spent part of its 500 ms on it when a handover began had too little time left for that.

**Fix.** A read waits 500 ms more, once, if the view was fresh after its arrival and a leader or its successor is still in reach.

Two versions changed nothing on real processes, although their test passed. Both required `ForwardingUntil` to be in the future, and during a handover it is the time of the gateway's last step.

**Test.** `TestHandoverDuringTheWaitForABarrierRefusesNoRead` in `internal/node` failed without the fix. The finder's script had no refusal in four runs, against 5 to 10 in each before.

**Cost.** A read that arrives within about 400 ms before a cut can be refused after 1 s instead of 500 ms.
