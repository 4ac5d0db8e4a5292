# promise-24: `eth_blockNumber` went back on a gateway that takes payments

**Found by** a model testing the fixes of the core. The fix of [client-4](client-4-height-beside-a-send.md) caused it.

**Symptom.** A gateway that took 5 sends a second was cut off for 4 s. It gave heights up to 3 below an earlier answer of another gateway.

**Cause.** `waitBesideSends` served the held view once `RecentUntil` had passed, if a send may have been forwarded. At the end of a cut the leader's first answer permits forwarding before the view has caught up, while `RecentUntil` is still from before the cut.

**Fix.** The read also waits 3 s from its own arrival. In 6 cuts on real processes, no read near the end of a cut was stale.

A read in about the first 0.5 s of a cut of over 3 s was still one block behind: 16 of 721 reads in those cuts. The gateway cannot learn the height, and ethers reports -32005 from that read as "not taken" for a send that may execute.
That read now gets -32002, which is true of the send: its outcome is open. It is still served if no seal was due at its arrival, or if a later probe was answered, as on a distant gateway.

**Tests.** `TestHeightWaitsForTheCatchUpAfterACut`, `TestHeightAtTheStartOfALastingCutIsNotStale` and `TestHeightBesideASendIsServedIfItCoversTheArrival` in `internal/node`.

**Cost.** `eth_blockNumber` has one more error code, and ethers throws it even if the send itself was answered just before the cut. On a gateway that takes payments and is too far from the leader to have a fresh view, the read takes 3 s instead of 0.5 s.
