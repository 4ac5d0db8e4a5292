# client-122: a light gateway without the producers repeated the same logs at every poll

**Found by** a model testing the fix of client-94. df36867a has no filters. **Fixed.**

**Cause.** Its replica served the poll, but the light gateway's confirmation reached no producer.

**Fix.** A light gateway forwards a poll only after a quorum of the producers has answered it.

**Test.** `TestLightGatewayWithoutAQuorumForwardsNoPoll` covers the new check; the finder's script showed the failure.

**Cost.** One more round trip to the producers for each poll at a light gateway.
