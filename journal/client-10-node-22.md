# client-10: the TypeScript package crashed or hung on Node.js 22 and 24

**Found by:** A model checking the code against the documents of its libraries.

**Cause.** isows selects the built-in WebSocket where there is one. On Node 22 its `close()` reports an error at once, which recursed. On 22 and 24 it cannot drop a silent peer.

**Fix.** A conditional import always selects the `ws` package in Node, and a connection fails only once. CI runs the unit tests on 20, 22 and 24.

A lead was confirmed too: with blocks of 100 ms, the followers of both SDKs allowed 300 ms of lag, which is one heartbeat. They now allow at least 1.5 s.

**Test.** "a refused connection does not end the process", "the connection to a paused gateway does not keep the process alive", "heartbeats that are rarer than blocks cause no failover", and `TestProgressWatchAllowsForHeartbeatsThatAreRarerThanBlocks`.

**Cost.** CI installs two more versions of Node.js.
