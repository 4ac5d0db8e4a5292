# security-12: one slow client holds the whole response budget

**Found by** a model testing clients. A batch of 1,000 blocks, read at 500 KB/s, got every other client's large read refused.

**Cause.** The node-wide budgets had no shares. The same held for the request bytes, the waiting reads and payments, the subscriptions and their addresses.

**Fix.** One `Budget` type counts by node, client and connection. A client gets 7/8. For bytes and calls, a connection may hold as much as it leaves free of three quarters, and the last quarter is for connections that hold little.
A WebSocket past its share of the response bytes is not read from until it has drained.

A share by address alone would not help: the victim in the find had the same address, as all users behind a load balancer do. Closing the slowest reader would break the promise that a response which is being read stays open.
A first version refused one client's 960,000 addresses, which the documents allow, so the defaults of `max_addresses` and `max_subscriptions` rose by a fifth.

**Tests.** `TestSlowConnectionsLeaveRoomForResults`, `TestUnreadWebSocketLeavesRoomForResults`, `TestOneConnectionLeavesRoomForRequests`, `TestOneClientLeavesRoomForOthers`, `TestOneClientLeavesRoomForAddresses`.
The first three fail without the connection's share, and the last two without the client's. The second also fails if a WebSocket past its share is still read.

**Cost.** One connection gets 192 MiB of results instead of 512 MiB, and 75,000 waiting payments instead of 200,000. Dozens of slow connections can still use up their client's share, which hits all users behind a load balancer that is not in `trusted_proxies`.
