# client-112: nginx's fallback waited 35 s at a gateway that hung

**Found by** a model testing stock clients behind the shipped balancers. It is fixed.

**How it showed.** One gateway was paused, and the quorum was lost for 1.5 s. 22 of 60 viem wallets timed out, and all those payments executed when the gateway resumed.

**Cause.** Status 503 marks a gateway as failed for 2 s, so requests fell back to an upstream that marks none. That knew nothing of the hang, and had the long timeout.

**Rejected.** A short timeout and `max_fails=1` on that upstream. It learns of a hang only from its own timeouts, so a request can still wait 8.5 s in each upstream.
And nginx counts every 503 that it retries as a failure, so an upstream cannot both try each gateway and remember only hangs.

**Fix.** Every further attempt goes to a gateway that has just answered a probe within 300 ms. The probe has the HTTP method `PROBE`, and gets 503 below the level of `Zanzibar-Failover`, or else 405.
An earlier release always answers 405, so its gateways are still tried level by level. A WebSocket and the retry after a timeout take the same path, so they avoid a second paused gateway too.

**Test.** `TestBalancers/paused_gateway_without_a_quorum`. Before, 8 of its 24 calls took 43 to 79 s.

**Cost.** An attempt after a probe opens its own connection to the gateway.
