# ops-4: a broker took 305 MiB of disk at 300 payments/s

**Found by** a model testing operations. The documents promise 180 MiB.

**Cause.** The window counted memory. Each record takes whole 4 KiB pages, several times the memory of a small entry.

**Fix.** The broker also counts the pages of its writes, and keeps them within 1.5 times `retention_bytes`. That leaves room for two partly used segments and three spares.

**Test.** `TestRecordsOfSmallWritesCountTowardTheRetention`.

**Cost.** With one entry per write, the default window holds about 24,500 entries: 25 s at 1,000 entries a second.
