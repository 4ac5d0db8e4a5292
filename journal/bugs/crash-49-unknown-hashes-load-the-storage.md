# crash-49: each unknown hash costs requests to the object storage

**Open.** In [the long run](../soak.md#the-step-in-minute-6), such lookups saturated the storage. The median latency doubled, because the storage shared the nodes' cores, and the producers' disks grew by 120 MiB a minute.

**Cause.** A gateway's filter of hashes holds 16.8 million payments by default. Once it has evicted one, a producer must prove that a hash is unknown. That takes a request for each index file in the storage, unless the page is in its cache of 64 MiB.

**Options, none built.** A filter for each index file would answer most unknown hashes without a request. It needs a new stored format. A larger `payment_cache_bytes` only delays the onset.

**Test.** `TestKnownIssueUnknownHashCostsStorageRequests` is expected to fail. It covers the producer's part, with an index so small that only the first read of each page is a request.
