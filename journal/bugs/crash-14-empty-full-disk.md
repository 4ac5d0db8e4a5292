# crash-14: a broker exited on an empty, full disk

**Found by** a model testing the log, on a small tmpfs.

**Cause.** The entry store waits for space, but the write of the data directory's identity before it did not.

**Fix.** Every role waits for space while it creates its data directory, and a broker also while it creates its store.

**Test.** `TestBrokerStartsOnAnEmptyAndFullDisk`.

**Cost.** None.
