# promise-50: a leader of five that no gateway hears keeps the lead behind a faulty relay

**Found by** a simulated matrix of two faults on two of five producers: 13 kinds, at five instants of a block, with the longest pause of preconfirmations measured during the faults and after them. It is fixed, and was never released.

**Symptom.** The leader's messages to all gateways were withheld, and the disk of producer-0 hung. Nothing was preconfirmed for the whole turn of that leader, in every rotation. Blocks became final, and nothing was void.

**Cause.** A leader that gets the gateways' probes only through a peer hands over to that peer, and to no other. Every gateway relays through the follower with the lowest index, which here could not lead.
Of three producers that is one fault too many. Of five, three healthy ones remained.

**Fix.** If no relay can succeed, a leader of five takes any peer that can. A successor that the gateways do not reach either hands over too, and reports itself as resigned, so the search ends.

**Option not built.** Gateways could skip a relay that cannot lead. They do not know the leader's conditions for a successor, so that needs a new field in each answer.

**After the fix.** Of 260 draws from the matrix, two paused for over 450 ms: 480 and 525 ms. In both, one producer could not hear its peers and no gateway heard the other.

**Test.** `TestLeaderThatNoGatewayHearsHandsOverAlthoughTheRelayCannotLead`.
