# ops-31: a rolling restart failed payments behind a balancer

**Found by** a model that followed the deployment page.

**Cause.** A starting gateway opened its port before it had its state, and refused with HTTP status 200. A restart is shorter than a health check's interval, so the balancer kept using it.

**Fix.** The port opens with the first fresh view, and `/readyz` fails until then. A gateway that has had nothing to load, or no producer to load from, for 3 s opens it anyway: its clients are owed the errors of a gateway that is cut off, and
[balancers avoid it](client-49-cached-height-behind-a-balancer.md). `devnet fault start` waits for the port. A producer still opens its port at once, for its operator.

**Wrong guess.** That was not all. With only this, 1 of 2,422 payments in 12 restarts still failed, with "the node is shutting down": an HTTP request that was on its way when the stop began.
Such a request is now served. It is the last of its connection, so the stop still ends. No payment then failed in 30 restarts.

The first version also opened the port at the leader's first answer, one round trip before a quorum vouches for the view. The test showed that over links of 40 ms.

**Tests.** `TestStockClients/starting_gateway` and `TestShutdownServesAnHTTPRequestThatIsStillArriving`, which both failed before.
