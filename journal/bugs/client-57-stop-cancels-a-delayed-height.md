# client-57: a stop during a brief outage gave -32005 to the height beside a send

**Found by** a model testing the fix of [client-55](client-55-stop-cancels-the-height.md), in 12 of 12 stops. The barrier of promise-33's fix probably opened this path.

**Cause.** That read waits up to 3.3 s for its -32002, and a stop cancels it after 3 s. A cancelled wait counted as a plain refusal.

**Fix.** It gives -32002 if the node has had a send within the last interval.

**Test.** `TestHeightThatAStopCancelsBesideASendHasAnUnknownOutcome` in `internal/node` failed without the fix. The finder's script passes. **Cost:** none.
