# The speed of assets and envelopes

## The problem

The targets are token transfers at 80% of the plain rate, which is 200,000/s, and 1,000,000 transfers/s in envelopes of 50, both within 100 ms. Both loads collapsed.

## The roofline

About 28 of 32 vCPUs can be used: 140 µs for a token transfer, of which a plain one took about 100, and 1,400 µs for an envelope. Fifteen nodes have a ledger, so 1 µs on a replica costs 15, while a receipt is paid once.

## The wrong guess

An earlier profile blamed the gateways' receipts. Profiles of three gateways, as differences from plain transfers at the same rate, gave this in µs:

| Work of one gateway | Token transfer | Envelope of 50 | Times |
| --- | --- | --- | --- |
| The leaves of a whole block, for the first proof in it | 1.6 | 35 | 12 |
| Applying the effects, above a plain transfer | 1.2 | 10 | 15 |
| Decoding them, three times, which is partly in the rows above | 1.1 | 12 | 12 |
| The receipt | 6 | 25 | 1 |

The benchmark samples proofs on every gateway, so each hashed six SHA-256 blocks for every transfer of the chain. Sparse trees, which were built for plain transfers at the same time (2c0eb6b8), remove that.
I had begun a tree with weak pointers to its batches, and dropped it for those.

## The other changes

| Change | Gain by itself |
| --- | --- |
| 8b70a857: a decoder without calls for the usual fields, and a direct count of the encoded bytes | `BenchmarkTransfers/native50`, ns a transfer, two alternating runs on a busy Xeon: apply 302, 266 → 209, 230; execute 406, 422 → 351, 354. None for one token transfer, which waits for memory. |
| The same commit: a receipt decodes only the first call and hashes nothing again. The history index sorts once. | With 11dd65e3, which pools long receipts, and the vector hex encoder: a token receipt 6.8 → 2.4 µs, in profiles at different rates. |
| b3cc52ad: a balance is found without assembling its key, whose narrow stores stalled the hash | With the decoder, a gateway's apply above a plain transfer: 1.2 → 0.4 µs, in the same profiles. Its shortcut skipped a call that snapshot deltas, which landed beside it, need in a replay (89d29b90). |
| 732ead0f: the receipts trie divides a batch by work | Not timed. With AVX2 the stage took about 3 µs a payment on one goroutine, because a batch of 800 was below the 1,536 that start a second. |

Not built: blooms of several receipts in one Keccak permutation, or a cache of addresses' bloom bits (about 1% of the cluster's time), and a leaf format of 64-byte hashes (the leader's 20 µs an envelope, off its loop).

## The result

32 EPYC vCPUs with AVX2, the default devnet, 8 s of load, three alternating runs of f9adb409 and eb0e1d06. The second also has the faster recovery and gateways that landed beside these, and lacks 732ead0f. No check failed.

| Load | Confirmed a second | p99, ms | Cores of the gateways | Steal, core-seconds |
| --- | --- | --- | --- | --- |
| `--asset --rate 200000`, before | 89,803; 166,391; 169,088 | miss | 16.9, 13.3, 13.4 | 15, 2, 0 |
| After | 171,440; 199,080; 198,016 | miss, 146, 160 | 10.5, 10.4, 10.7 | 18, 2, 1 |
| `--calls 50 --rate 20000`, before | 16,819; 16,732; 18,634 | miss, miss, 961 | 14.9, 15.0, 15.2 | 11, 10, 0 |
| After | 19,956; 19,962; 19,945 | 74, 85, 79 | 8.5, 8.9, 8.8 | 0, 1, 0 |

Envelopes meet their target. Token transfers miss theirs: the median of 70 ms is the admission window, so one stage was saturated, probably the receipts trie.

## What plain transfers pay

Alternating runs on a shared machine differed by a factor of two. So both programs, of 10ad210b and its parent, ran at the same time on one core, and `perf` counted their samples. Three such pairs, in ns a payment:

| Benchmark | Before | After | Change |
| --- | --- | --- | --- |
| `BenchmarkFollowChain`, scan and apply | 720, 716, 725 | 716, 704, 725 | -1% |
| `BenchmarkLeader/zipf/batch=2000`, the loop without SHA-256 | 763, 789, 764 | 775, 850, 805 | +2%, +8%, +5% |

The leader's loop is at the limit of 5%, and is about 1% of the cluster's time. SHA-256 is left out because both commits predate the fix of its stalls after vector code, which cost the older one 600 ns more.
