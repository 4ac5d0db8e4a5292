# client-121: listeners behind a balancer lost deposits when all gateways were killed

**Found by** a model testing the fix of client-94. df36867a has no filters. **Fixed.**

**Cause.** A poll through a balancer needed no confirmation, on the assumption that one of its retries succeeds. A response with status 503 was confirmed too.

**Fix.** Every poll with logs needs the confirmation, and a response with status 503 gets none.

**Test.** `TestPollWhoseCursorIsNotStoredDeliversItsLogsOnce`.

**Cost.** A node that fails between its answer and the confirmation now repeats logs behind a balancer too. No cursor on the server delivers exactly once, and a repeat can be recognized whereas a loss cannot.
