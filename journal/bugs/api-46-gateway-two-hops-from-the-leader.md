# api-46, first half: a gateway two hops from the leader refused payments

**Found by** a model testing quorums. A gateway that reached only a follower without a link to the leader refused a quarter of its sends, and all of them with leader priorities.

**Cause.** Payments and entries crossed two hops, but a follower relayed a probe only over a direct link. So the gateway had no proof of a leader.

**Fix.** The follower passes the probe to the peer that relays its stream. That peer passes it to the leader, and sends the leader's reports and refusals back the same way.
A peer of an earlier release answers such a probe itself, which proves nothing, as before.

**Test.** `TestGatewayTwoHopsFromTheLeaderPreconfirms` failed without the fix. The case was not repeated on real processes.

**Cost.** A map lookup for each relayed answer.
