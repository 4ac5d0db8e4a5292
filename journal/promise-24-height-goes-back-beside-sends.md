# promise-24: `eth_blockNumber` went back on a gateway that takes payments

**Found by** a model testing the fixes of the core. The fix of [client-4](client-4-height-beside-a-send.md) caused it. It is fixed at the end of a cut, and open at the start.

**Symptom.** A gateway that took 5 sends a second was cut off for 4 s. It gave heights up to 3 below an earlier answer of another gateway.

**Cause.** `waitBesideSends` served the held view once `RecentUntil` had passed, if a send may have been forwarded. At the end of a cut the leader's first answer permits forwarding before the view has caught up, while `RecentUntil` is still from before the cut.

**Fix.** The read also waits 3 s from its own arrival. In 6 cuts on real processes, no read near the end of a cut was stale.

**What remains.** A read that arrives in about the first 0.5 s of a cut of over 3 s can still be one block behind: 16 of 721 reads in those cuts, all from 208 to 517 ms after the start. So the finder's script still reports the bug.
The gateway cannot learn the height, and ethers reports -32005 from that read as "not taken" for a send that may execute. An error with another code, such as -32002, would keep both promises. That changes the API of a read, and was not tried.

**Tests.** `TestHeightWaitsForTheCatchUpAfterACut` in `internal/node`. `TestHeightAtTheStartOfALastingCutIsNotStale` is expected to fail.

**Cost.** On a gateway that takes payments and is too far from the leader to have a fresh view, `eth_blockNumber` takes 3 s instead of 0.5 s.
