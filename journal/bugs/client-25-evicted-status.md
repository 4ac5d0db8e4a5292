# client-25: after a restore, an evicted final status became `unknown`

**Found by:** A model testing the clients, with 16,500 final statuses on one `Client`.

**Cause.** The cache kept only a height for what it evicted, and took any chain of that height for the same one.

**Fix.** The cache keeps a witness: the final payment in the highest block. A restore that loses any returned payment loses the witness too. Status calls check it once a second, which is less than a restore takes, and confirm a loss on a new final block. A Bloom filter of the evicted hashes then says which answers become `ErrChainReplaced`.

**Rejected.** An exact set grows without a bound. Without the filter, every open payment would fail for the life of the `Client`.

**Test.** `TestEvictedStatusFailsAfterARestore`, `TestEvictedStatusesDoNotBlockCallsAfterARestore`.

**Cost.** One more call per second, and 2 MiB from the first eviction on. After a restore, the filter also refuses other hashes: 1 in 500 at a million entries, and most from 10 million on (calculated).
