# api-8: a resumed subscriber waits for the height of an abandoned solo chain

**Found by** a model checking a record against the promises: only heartbeats for as long as the solo chain had run.

**Cause.** A gateway that never saw the reader's entries compared hashes only at the reader's head. Until its chain was that long, it took itself to be behind.

**Fix.** `excludesHead` concludes that there is a fork before that, in three cases: the chain has a later epoch than the head; the head is solo, and a live quorum has finalized the reader's first open block without it; the head is solo, and a fresh view is more than two blocks shorter.
The first is a proof. The others rest on the view's freshness, and if they err, the provisional events are sent again. A live stream whose `fromBlock` lay past the new chain waited in the same way, and uses the same rule.

The epoch alone is not enough: a solo entry repeats its parent's epoch, which the majority or another solo producer may continue.

**Tests.** `TestVoidDoesNotWaitForTheHeightOfASoloChain`. `TestGatewayThatLagsOnTheSameSoloChainSendsNoVoid` guards the other side.

**Cost.** None.
