# client-60: a stop left the height unanswered over WebSocket

**Found by** a model testing the fix of [client-57](client-57-stop-cancels-a-delayed-height.md), in 6 of 6 stops during a brief outage. ethers' send never returned, although its payment became final.

**Cause.** At the end of the drain, the close frame was queued before the calls were cancelled, so the response of every read that still waited was dropped. Over HTTP it raced with the exit of the process.

**Fix.** `Shutdown` cancels all calls 0.5 s before its deadline, and closes the connections once they are answered. A cancelled `zanzibar_subscribe` now gives -32005 too, where it could give -32603.

**Test.** `TestShutdownAnswersTheCallsThatItCancels` in `internal/api/jsonrpc` failed without the fix. The finder's script passes.

**Cost.** At a stop, a read has 2.5 s to finish, like a send, instead of 3 s.
