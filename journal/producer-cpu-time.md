# The producers' CPU time, and the tail after a seal

**Problem.** At 300,000 payments/s on one machine, the three producers took 41 µs a payment, and the leader's loop 0.83 to 1.02 µs. The targets were 25 and 0.6.

## Where the time goes

µs per payment on all three producers, with AVX2, on four busy Intel cores, at 40,000 payments/s in batches of 1,000. One profile each, so trust them to about 20%.
The floor is an estimate of the work that the formats require, at the speed of those cores.

| Work | 7ffedd00 | e2f9aff6 | Floor |
| --- | --- | --- | --- |
| Recovery, once | 24.3 | 20.1 | About 17: 273,000 vector operations |
| Parsing and three hashes at the checker | 2.3 | 2.3 | 0.9 |
| The leader's tries and state hash | 2.8 | 2.9 | 2.0: 4.5 Keccak permutations, and 4 KiB of BLAKE3 for each changed account |
| Hashes, index and block files, three times | 3.5 | 2.9 | 1.7 |
| Loops: execution three times, and the work of each batch | 5.3 | 4.5 | 1.2 |
| Links, codec, Ed25519 and entry store | 6.3 | 6.0 | 1.5 |
| Scheduler and collector | 3.0 | 2.3 | |

**25 µs is at the floor with AVX2,** because a recovery takes half as long again on a core whose other thread is busy. Beside it no function exceeds 3% but the Keccak permutation.
The collector was a wrong guess: it has 0.2 to 0.7 µs in every profile. Brokers take 7 µs in all, half of it for each batch and the rest in TLS, sockets and copies. They were not changed.

On 32 EPYC vCPUs at 300,000/s, the producers of 29520d75 used 11.6 to 11.8 cores, against 12.4 in an earlier run. That is 39 µs. **The target is missed.**

## The leader's loop

| Change | Commit | Gain on the loop, µs, from profiles |
| --- | --- | --- |
| An undo record links to a previous one beyond 32,768 positions without reading it | 13ba6bb3 | 0.03 with 20 million accounts, also on each replica |
| The goroutine that builds a draft lists its changes, through the ledger's reader | 13ba6bb3 | 0.06 |
| A plain transfer is applied without effects | 7102489a | 0.04 |
| A filter before the parking table | 7102489a | Not timed. The lookups took 0.09 on separate machines. |
| A batch of plain transfers keeps no decoded payments | e2f9aff6 | 0.07 less waiting for the builder. The index on followers saves 0.55 beside the loop. |
| The checking goroutine builds the requests | ed244981 | Not timed. They took 0.16 on separate machines. |

`BenchmarkLeader` with batches of 2,000, in µs of wall time on the loop:

| Machine and traffic | f0c32c84 | After |
| --- | --- | --- |
| Shared Intel, Zipf, one run | 0.90 | 0.63 |
| EPYC with much steal time, Zipf, five cold blocks | 1.14, 1.11, 1.05 | 0.90, 0.81, 0.96 |
| The same, uniform | 0.84, 1.06, 0.96 | 0.73, 0.84, 0.87 |

So 0.6 µs is still missed. Next would be the lookup of the account indexes on the checking goroutine, for 0.06 to 0.11.

Considered and not built:

- **A cache of receipt leaves** would save 0.8 µs, but one memo or token payment changes the cumulative gas of all later receipts in its block. It would help little but the benchmark.
- **Fewer checkpoints of the state hash** would merge more changes, for about 0.5 µs, and lengthen a takeover.
- **A hand-written codec for Submits** would save about 0.4 µs a hop, for a second copy of the schema.

## The tail after a seal

29520d75 on the EPYC machine, 10 s from a cold start. Only the runs without misses are split by `experiments/blockphase`.

| Producers, rate | Steal, core-seconds | p99, ms | p50/p99 50 ms after a seal | 500 ms after |
| --- | --- | --- | --- | --- |
| 3, 300,000/s | 51, 48, 20 | 893, miss, 145 | 56/113 | 30/64 |
| 5, 240,000/s | 79, 52, 37 | miss, 142, 174 | 84/183, 71/164 | 29/83, 33/74 |

Five producers at 80% of the rate used 22.7 cores, and three 23.6. Neither met 100 ms on that host, so the 80% holds for CPU time and is not shown for latency.

A profile split by the time since the seal showed 2.25 µs for each payment of the block on the producers, all within the first 200 ms: the index, the block file and the index flush.
At 300,000/s that is about three more cores on a machine that has none to spare, and it starves the signature workers first.

The archive now spreads the block file and the index over up to 700 ms (f5be1049). The first version changed nothing, and three noisy pairs of runs had seemed to show a gain. Its profile showed
that the pacing ended after 20 ms, because the peers' certificate uploads counted as waiting readers. They now wait without ending it, so at high rates a peer's copy of a certificate is durable up to 700 ms later.

Four shared cores at 40,000/s, with the least rate lowered so that these blocks take the full 700 ms, alternating:

| | p99, ms | p50/p99 10 ms after a seal |
| --- | --- | --- |
| Not paced | 72, 63, 48 | 46/79, 39/73, 42/66 |
| Paced | 38, 29, 72 | 19/35, 13/29, 19/45 |

The default devnet on the EPYC machine at 300,000/s, 10 s from a cold start, alternating. The first run in the fresh machine was that of 4142da0d.

| | p99, ms | Steal, core-seconds | p50/p99 50 ms after a seal |
| --- | --- | --- | --- |
| Not paced (4142da0d) | collapse, 139, 81 | 13, 13, 2 | none, 61/124, 38/92 |
| Paced (f5be1049) | 70, 54, 97 | 1, 3, 15 | 33/81, 28/56, 44/110 |

At similar steal time the p99 fell by about a quarter, for the same CPU time. Five producers were not measured again.

What remains after a seal is the encoding of the block record, and the bench's own fetch of the block, which costs one gateway 0.45 µs a payment.
