# client-10: the TypeScript package crashed or hung on Node.js 22 and 24

**Found by:** A model checking the code against the documents of its libraries.

**Cause.** isows selects the built-in WebSocket where there is one. On Node 22 its `close()` reports an error at once, which recursed. On 22 and 24 it cannot drop a silent peer.

**Fix.** A conditional import always selects the `ws` package in Node, and a connection fails only once. CI runs the unit tests on 20, 22 and 24.

**Test.** "a refused connection does not end the process" and "the connection to a paused gateway does not keep the process alive".

**Cost.** CI installs two more versions of Node.js.
