# A producer's work per payment, besides signatures

Hardware: a 32-vCPU AMD EPYC VM with AVX-512, loopback, fsync 0.17 ms. **It was shared**, with a load average of 15 to 60, so absolute figures are up to twice those
of an idle core. Old and new ran alternately unless a line says otherwise.

## Problem

A producer spent 23 µs per payment besides sender recovery. Half of that was execution: all three producers hashed both tries and the state, each ran two ledgers,
and each sorted three index items per payment. For 400,000 payments/s, no goroutine may spend more than 2.5 µs.

## Roofline

| Part | Least work per payment | At this machine's speed | Needed on |
| --- | --- | --- | --- |
| Tries | 4.5 Keccak permutations: 1 for the transaction, 3 for the receipt with its empty bloom filter, 0.5 for branches | 1.0 µs four at a time, 2.7 µs singly | the leader |
| State | 0.9 changes (Zipf) to 2 (uniform), each 4 KiB of BLAKE3 output | 0.6 to 1.4 µs | the leader |
| Ledger | 4 cache misses, overlapped, and 1.2 undo records | about 0.2 µs | each ledger |
| Archive | 140 bytes of block and 48 of index, written, and the index merged twice | about 0.4 µs | each producer |

## What each change gained

| Change | Benchmark | Before | After |
| --- | --- | --- | --- |
| Four-way Keccak from circl | 64 transfers, µs | 58, 49 | 18, 20 |
| Tries built level by level, on that Keccak | ns per payment in batches of 100, transactions and receipts (one run) | 1,204 and 2,059 | 512 and 1,043 |
| Lane sum in Go instead of SSE2 | ns per element | 488, 432, 493 | 587, 610, 595 |
| Root checkpoints | producers that hash a block | 3 | 1 |
| State in two shards | `BenchmarkLeader`, uniform, payments/s | 358,000, 350,000 | 582,000, 537,000 |
| | the same, Zipf | 598,000, 636,000 | 624,000, 632,000 |
| Prefetch on the leader | `BenchmarkLeader`, ns of the loop per payment in batches of 100 and 2,000 (one run) | 2,423 and 1,904 | 2,228 and 1,441 |
| Index hints, and prefetch of the previous undo record | `BenchmarkApplyEntry` on 20 million accounts, ns per payment, uniform and Zipf (one run) | 593 and 500 | 373 and 332 |
| Radix sort of a block's index items | ns per payment | 1,030, 717 | 142, 107 |
| Typed heap in the index merge | ns per payment and merge | 244, 174 | 95, 97 |
| Capacity for the payments of a `Submit` before decoding | µs per 50 transfers | SUBMIT0 | SUBMIT1 |

Not measured alone: the reuse of journal chunks, the cache of address keys, and the skipped parking lookup for receivers. In a profile before them, the first write to a fresh
chunk took 0.3 µs per payment, the address hashes 0.28 µs, and both parking lookups 0.19 µs on the leader.

The index is now flushed beside the block writer. The flush is paced at 64 MiB/s, so at 400,000 payments/s it would have held the writer for 0.3 s of every second.

## In the cluster

3 producers, 3 brokers and 3 gateways, 2 million wallets, 60,000 payments/s for 12 s, profiles of 8 s. µs per payment and producer, by the packages on the stack:

CLUSTER

The totals include the changes to signature checks and payment decoding that were made at the same time. Most of what is left at this rate is per batch: system calls, wake-ups and Ed25519.

## Root checkpoints

Followers hashed so that a takeover's seal would not wait for a whole block ([takeover-under-load.md](takeover-under-load.md)).

| Option | Verdict |
| --- | --- |
| Only the next producer in order hashes. | Not built. It saves a third, and the seal of the other one has no bound. |
| Checkpoints in the stream's entries. | Not built. Brokers and gateways would carry and store bytes that they never read, and the entry format would change. |
| A message from the leader to its peers. | In use. It depends only on the chain up to its batch, so it needs no epoch, ordering or retransmission. A follower without one hashes as before. |

go-ethereum's StackTrie cannot save its state, and hashes one node at a time. The keys are consecutive indexes, so the trie is a 16-ary counter with an irregular top, and
its state is at most 30 hashes per level. A follower now leaves up to 16,384 payments unhashed, where it used to be current. The bound on a seal's wait is the same as before.

With the leader paused three times in the middle of a block at 30,000 payments/s, the worst block gap was 1.002 s, and the previous release's `zanzibar verify` accepted all roots.

## Not built

| Idea | Why not |
| --- | --- |
| Reuse equal receipt leaves between blocks. | A leaf holds the cumulative gas, so one memo changes all later leaves of its block. It would help only a benchmark of plain transfers. |
| Merge state changes exactly over a checkpoint's payments. | Estimated from the Zipf weights at 0.2 µs on the leader, and a seal would wait for up to 2 ms more. |
| One table for both ledgers, or replay of the first one's changes. | The second ledger costs 0.7 µs, nearly all in cache misses and undo records, which a replay has too. A shared table needs a lock between readers and the seal path. It would save 1.4 GiB at 20 million wallets. |
| Higher default block limits. | They allow 476,000 transfers per block by gas and about 480,000 by bytes. `init` sets both. |

## Wrong guesses and failures

- The Go lane sum was expected to match SSE2, since it needs only two stores per word. It is a quarter slower per element, which is about 0.2 µs per payment on the leader.
- One state goroutine looked sufficient, because every figure had been for Zipf traffic. Uniform traffic has twice the changes.
- The ledger took 0.43 µs in its benchmark and 1.35 µs in the cluster. The benchmark hid that the leader never prefetched, and that the previous undo record and fresh chunks are cold.
- The first checkpoint message held a pointer, whose address appeared in the simulator's trace, so two runs of one seed differed.

## What limits a producer now

The leader's loop spends 1.5 µs per payment in `CutBatch` with batches of 2,000, and 2.3 µs in a cluster at 130,000 payments/s, where batches are smaller. The slowest hashing goroutine
needs 1.2 µs. No cluster was run at 400,000 payments/s.

A leader refuses payments once 2 GiB of blocks wait for its archive. A follower whose archive stalls still queues final blocks without a bound, 144 MB a second at 400,000 payments/s.
