# api-27: `newHeads` on a lagging survivor sent old headers

**Found by** a model following a tester's lead, on real processes.

**Symptom.** A producer returned alone at final height 2, while the gateways had 11. A subscriber at `/` got the headers 3 to 11 as new ones when a peer returned, 20 s after they were final.

**Cause.** The fix of [api-5](api-5-old-heads.md) starts a stream at the first fresh view. A solo producer vouches for its own view, even if it knows of final blocks that the view lacks.

**Fix.** At `/`, a view without a quorum that lacks over 4 known final blocks starts no stream. `/provisional` still shows the solo blocks.

**Test.** `TestNewHeadsOfALaggingSurvivorStartsAtTheHead`, which failed without the fix.

**Cost.** None.

**Not covered.** If the gateways and the brokers are down too, the survivor knows of no later block, as in [promise-9](promise-9-answers-of-the-solo-side.md). Its subscribers get those headers late, in order and once.

**Not a bug.** In the same run the gateways answered `[]` from `zanzibar_getVoids` while the solo chain was below their height, and -32005 afterwards. That chain conflicts with a block that they hold as final,
so it can void nothing, and the preconfirmation was honored. Their `payments` streams sent no event, and closed as `stale`.
