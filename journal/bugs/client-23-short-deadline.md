# client-23: calls with deadlines below 4 s never left a paused gateway

**Found by:** A model testing the clients.

**Cause.** The client failed over only while the caller's context was live.

**Fix.** Reads and sends share `runAttempt`, which also fails over at the caller's deadline. That earns no penalty, and a cancellation blames nobody.

**Test.** `TestCallsWithShortDeadlinesLeaveAPausedGateway`.

**Cost.** A deadline that ends during a healthy call changes the gateway.
