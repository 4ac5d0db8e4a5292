# crash-17: a data race on a submitted list of payments

**Found by** a model that ran a devnet with the race detector under heavy load, with 15 reports.

**Cause.** The router counted the payments of a `Submit` after sending it. An embedded gateway passes that value to its own producer, whose check queue replaces the slice.

**Fix.** The router counts first.

**Test.** `TestRoutesHaveNoDataRace`, which fails unless the routes carry its payments. With 6 batches of 300 it passed on the bug: the next `Submit` took the queue's lock
before a worker finished, which orders the two accesses. With 60 batches of 30 it reported the race.

**Cost.** None.
