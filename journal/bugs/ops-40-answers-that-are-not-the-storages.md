# ops-40: a proxy's 404 counted as a lost object, and a foreign file as corruption

**Found by** a model reading the code and that of `minio-go`. It was never released.

**Symptoms.**

1. The library reports every 404 as `NoSuchKey`, also the page of a proxy that has lost its route. One lookup in that time dropped an index file, which can hold a year, and its blocks were all read again.
2. One foreign file among the blocks, as NFS or a copy tool leaves them, failed every listing that met it. A replaced producer never became ready, and `zanzibar verify --history-url` failed.

**Fix.** Only S3's error document means that an object is absent. Listings leave out other keys.

**Tests.** `TestNotFoundPageOfAProxyIsAnOutage`, `TestForeignObjectAmongTheBlocksIsIgnored`.
