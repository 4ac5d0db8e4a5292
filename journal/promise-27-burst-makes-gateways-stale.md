# promise-27: the burst of missing heights makes gateways stale

**Found by** a model testing the fix of [promise-11](promise-11-greatest-height.md), which caused it. A producer with 75 to 240 abandoned blocks rejoined a healthy quorum. Reads slowed in 7 of 7 runs, and in the 4 with CPU contention some got -32005, for up to 6 s. No answer was wrong.

**Cause,** from reading. The leader seals as fast as commits allow. A gateway falls over two blocks behind, downloads one block at a time, and does not reach the reported final height until the burst ends.

**Open.** No fix has been tried. Pacing the burst, and skipping its handovers, trades against the time to a new height. The fix of promise-11 stays, because without it the greatest height stood still for as long as the abandoned chain was ahead.

**Test.** `TestKnownIssueBurstOfHeightsMakesGatewaysStale`, an expected failure: a gateway 25 ms away is stale for about 600 ms.
