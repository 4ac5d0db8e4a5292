# crash-30: one connection's large filters kept other merchants from subscribing

**Found by** a model testing the fix of crash-26, which caused it. A filter of 400 addresses got no answer in 12 s.

**Cause.** All filters above 16 KiB were parsed under one lock, with no fairness between connections.

**Fix.** A filter of up to 256 KiB takes a compute slot instead. For larger ones, a connection has one call in the lock's queue.

**Tests.** `TestFilterOfAThousandAddressesWaitsForNoLargeOne` in `readerapi` failed without the fix. `TestConnectionHasOneCallInTheQueueOfALock` covers the queue.

**Cost.** A filter of over 5,800 addresses still waits for one large filter of each other connection.
