# api-46: a gateway two hops from the leader refused payments, and a light one waited twice

**Found by** a model testing quorums. A gateway that reached only a follower without a link to the leader refused a quarter of its sends, and all of them with leader priorities.

**Cause.** Payments and entries crossed two hops, but a follower relayed a probe only over a direct link. So the gateway had no proof of a leader.

**Fix.** The follower passes the probe to the peer that relays its stream. That peer passes it to the leader, and sends the leader's reports and refusals back the same way.
A peer of an earlier release answers such a probe itself, which proves nothing, as before.

**Test.** `TestGatewayTwoHopsFromTheLeaderPreconfirms` failed without the fix. The case was not repeated on real processes.

**A wrong answer from the first version.** It sent each answer both to the client and back through the peer. A gateway counts the refusals of its copies, and took the duplicate for the answer to a
copy that was still parked. In seed 4030005900, 1 of 1,500 with random link graphs, a payment was refused and then became final. An answer now takes one route: `TestRefusalOverTwoHopsArrivesOnce`.

**Cost.** A map lookup for each relayed answer.

## The light gateway

Without a quorum, a light gateway answered a call with a timeout of 200 ms after 820 ms. It waited for a leader, and then passed the call to a replica, which waited as long again.
It now passes on at once a call whose timeout has no room for both waits. `TestLightGatewayWithoutAQuorumWaitsOnlyOnce` failed without that. The case was not repeated on real processes.
