# crash-49: each unknown hash cost requests to the object storage

**Found by** a model, in [the long run](../soak.md#the-step-in-minute-6). Such lookups saturated the storage, and the producers' disks grew by 120 MiB a minute.

**Cause.** A gateway's filter of hashes holds 16.8 million payments by default. Once it has evicted one, a producer must prove that a hash is unknown. That took a request for each index file in the storage, and the uploads queued behind those.

**Fix.** A producer keeps a Bloom filter of the payment and block hashes of each such file on its own disk, at 2.1 bytes a hash. A query reads one bucket of 64 bytes. The filters are a cache with checksums, built from verified chunks, so the storage gets no new format. They take at most 4 GiB. Beyond that the largest files go without, because each file costs one request whatever its size.

No bounded disk can filter every payment, and listings by address have no filter. So while the uploads or their verification are 20 s behind, lookups get 100 index requests a second, and -32005 beyond that.

**Tests.** `TestUnknownHashCostsNoStorageRequest`, `TestLookupsYieldToUploadsThatAreBehind`, `TestKeyFiltersExcludeMostAbsentKeysAndNoPresentOne`.

**Cost.** A quarter of each new index file is read once more.

**Measured.** One run each of 9 minutes, with 8,000 payments/s, 300 unknown hashes a second and SeaweedFS, on 3 cores of an overloaded machine. From minute 4 on, the storage got 37 to 144 GETs a second from df36867a, and 21 to 53 from this code with its scrub. That index is small enough for the page cache to hide much of the old cost, and the latencies of these runs say nothing. The run of 30 minutes at 50,000 payments/s has not been repeated.
