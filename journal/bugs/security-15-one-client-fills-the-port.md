# security-15: one client fills the port with HTTP connections

**Found by** a model testing limits, in two ways: idle connections up to `max_connections`, and connections that never read their small responses.

**Cause.** The HTTP server applied `max_connections` and evicted nothing, and the shares followed only from the limit of open files. A request stopped counting against its client when its handler returned, while the connection stayed busy in the write.

**Fix.** `httpTable` applies `max_connections`, and replaces the connection that has been idle longest. A connection is busy exactly while it counts against its client, up to the end of the write. Refused requests, GET and OPTIONS leave it replaceable. A client gets at most 7/8 of `max_connections`; a quarter would have refused a load balancer's ordinary load. The listener also gave up its search for an idle connection after 256 busy ones, and now searches all. The write of a WebSocket handshake has a timeout.

**Tests.** `TestIdleConnectionsAreReplacedAtMaxConnections`, `TestOneClientCannotFillMaxConnections`, `TestUnreadSmallResponseCountsAgainstTheClient`, `TestIdleConnectionIsFoundBehindManyBusyOnes`.

**Cost.** Two more holds of a mutex per HTTP request. On a port with no idle connection, each accept scans all of them.
