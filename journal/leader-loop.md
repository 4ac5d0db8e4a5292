# The leader's loop with reordered nonces, and token transfers

**Problem.** On separate machines the leader's loop took about 1.4 µs a payment, but `BenchmarkLeader` showed 0.8 to 0.96. The difference was put down to the cache misses of 100 million accounts.

**That guess was wrong.** The benchmark sent each sender's nonces in order. With 12 gateways and Zipf senders, a busy sender's payments overtake each other, and are parked and executed again.
The case `reordered` models that: each gateway sends a Submit every 2 ms, which arrives up to 4 ms late. It doubles the execution time, while 100 million accounts instead of 10 million add little.

## Result

`go test ./internal/producer/sequencer -run '^$' -bench 'Leader/.*/batch=2000' -benchtime 8x -accounts 100000000`, on three shared cores of an Intel Xeon, three alternating runs of 0ea3fb28 and b77fb384. No disk or network is involved.
The execution is the queue, the parking table and the ledger. The loop adds the waits for the builder, which three cores inflate. Both are in µs a payment.

| Traffic | Execution before | After | Loop before | After |
| --- | --- | --- | --- | --- |
| Zipf, reordered | 1.67, 1.40, 1.36 | 0.83, 0.79, 0.83 | 1.99, 1.69, 1.65 | 1.21, 1.17, 1.20 |
| Zipf, in order | 0.64, 0.56, 0.61 | 0.55, 0.56, 0.63 | 1.04, 0.93, 1.00 | 0.91, 0.93, 1.00 |
| Uniform | 0.69, 0.60, 0.58 | 0.56, 0.57, 0.59 | 1.16, 1.05, 1.02 | 0.96, 0.98, 1.00 |

**The target of 0.6 µs is still missed.** The remaining profile is flat.

## Each change

The execution of `reordered` with 10 million accounts, after each commit. Each is one run, and runs of one build differed by up to 20%.

| Change | Commit | µs |
| --- | --- | --- |
| None | 0ea3fb28 | 1.45 |
| A request keeps its account hints. They were taken in the order of the prefetch, so each resumed request shifted those of the rest of its group. | 86a7ee0b | 1.17 |
| A payment that is ahead of its nonce is parked without the rule and its allocated refusal | ad4f5610 | 1.00 |
| Sorted segments replace the generic B-tree, senders are reused, and the map of origins has an integer key | 734d305b | 0.79 |
| The journal publishes its chunks only when their list moves. That is one allocation less for 64 undo records, 0.02 µs in the profile. | 8a76453a | 0.69 and 0.82 |

**Dropped: plain stores in place of the seven atomic ones on amd64.** Applying Zipf transfers took 0.30, 0.31 and 0.30 µs against 0.28, 0.32 and 0.29, and uniform ones 0.31, 0.28 and 0.32 against 0.34, 0.34 and 0.35.
That does not pay for leaving Go's memory model.

## 500 million accounts

`go test ./internal/state/ledger -run '^$' -bench LargeLedger -benchtime 3x -accounts 500000000`, three runs on 32 vCPUs of AMD EPYC. One goroutine does the timed work.
The ledger took **33.8 GiB** in each, or 73 bytes an account. With 100 million it took 7.0 GiB.

| ns a transfer | Execute, as a leader | Apply, as a follower | Read the sender, without prefetching |
| --- | --- | --- | --- |
| Zipf | 340, 355, 277 | 261, 287, 262 | 451, 429, 380 |
| Uniform | 457, 414, 419 | 388, 340, 374 | 794, 699, 819 |

A loaded table asks for huge pages from its first touch. One that payments have grown waits for the kernel's `khugepaged`, which by default merges 16 MiB in 10 s. Its cost meanwhile was not measured.

## Token transfers: no stage is saturated

At 200,000 token transfers/s the median is 50 to 70 ms, against 17 at 250,000 plain transfers/s. [The guess](payment-types-speed.md) was a saturated receipts trie.
Profiles of the default devnet on the EPYC machine give each stage's share of one core, in its busiest half second on any node:

| Stage | Plain, 250,000/s | Tokens, 200,000/s |
| --- | --- | --- |
| A producer's loop | 41% | 56 to 59% |
| Building the batches | 9% | 35%, and 24% after b77fb384 |
| Both tries, without their helper goroutines | 36% | 26 to 28% |
| A gateway's loop | 27% | 29 to 38% |

b77fb384 hashes a batch's leaves on several goroutines, which cut the builder's serial time from 1.6 and 1.7 to 1.0 µs. The medians were 50 and 46 ms, against 70 and 50 before, so no gain in latency is shown.

**A second wrong guess: the pacing inflates the batches.** [The spacing](batch-pacing.md) follows the ack latency, which grows with the batch. Two variants capped it at 4 ms from 1,024 queued payments on, and the second also executed such a batch during a write.
Alternating runs of 6 s on another such machine, as p50/p99 in ms, with the core-seconds of steal time:

| Variant | Tokens, 200,000/s | Their batch length | Plain, 300,000/s |
| --- | --- | --- | --- |
| Unchanged | 149/881 (19), 71/124 (0), 73/232 (2) | 2,734, 2,629, 2,311 | 170/miss (43), 27/101 (2), 27/104 (0) |
| Capped | 102/256 (9), 73/173 (4), 382/miss (19) | 2,019, 1,720, 1,358 | 43/148 (8), 158/940 (12), 200/648 (18) |
| Capped, and during a write | 173/973 (21), 91/332 (4), 67/142 (0) | 2,193, 1,730, 1,486 | 37/98 (5), 28/71 (1), 120/502 (6) |

The batches shrank, and the median stayed. Neither variant was kept.

**The cause is not found.** 200,000 token transfers/s take the same 24 to 25 cores as 300,000 plain ones, which is that machine's limit, and 9 µs of each are the twelve gateways applying it. By CPU time the token rate is so two thirds of the plain one.
The next step is a [phase trace](where-the-time-goes.md), above all of the queue of the signature checks.

## Long steps

In those profiled runs of 10 s, the three sealers together had at most two steps above 20 ms, the longest of 25 ms. The first plain and the first token run on the fresh machine had 18 and 34, of up to 64 ms, and the other loops paused for up to 203 ms.
That fits [first accesses to memory](heap.md), not a seal. Those runs had 2 million wallets, so they say nothing about the snapshot of a large ledger.
