# ops-47: a gateway that stayed behind never opened its port

**Found by** a model that ran the reproduction of an earlier bug again, whose `devnet fault start` timed out.

**Symptom.** Two producers are down, and the survivor lacks final blocks that it cannot get. A gateway that starts then refused connections for as long as that lasted,
so its clients got no -32005, no status and none of the final blocks that it held. No answer was wrong.

**Cause.** Since [ops-31](ops-31-restart-behind-a-balancer.md), a gateway that is behind and has a link to a producer counts as loading, with no bound.

**Fix.** It counts as loading only until 10 block intervals after its last final block, and opens its port 3 later.

**Test.** `TestStartingGatewayThatStaysBehindStopsLoading` fails without the bound.
