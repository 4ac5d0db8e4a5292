# client-13: the SDK retried on a dead HTTP/2 connection

**Found by:** A model checking the code against the documents of its libraries.

**Cause.** A timeout ends only one stream of HTTP/2, and the transport sent no pings.

**Fix.** The default transport pings a silent connection, and a timeout closes the idle connections.

**Test.** `TestCallsLeaveADeadHTTP2Connection`.

**Cost.** A ping for each 2 s of silence, and new connections after a timeout.
