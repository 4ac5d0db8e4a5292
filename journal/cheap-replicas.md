# Cheap replicas, and gateways without a ledger

**Problem.** Each of twelve gateways spent 2.7 µs on every payment of the chain, held every account, and received every byte. The target was 0.7 µs per payment of another gateway,
a gateway in 2 GiB at 100 million wallets, and broker traffic that does not grow with the gateways. Two designs were built. Both are on main.

**Result.** A gateway with a ledger takes **1.3 µs, which misses the target** ([0.92 since](gateway-cpu-time.md)). A [light gateway](../docs/light-gateways.md) takes 0.27 µs.
Light gateways win when clients only send, and lose when each payment comes with its reads. The devnet's default keeps all twelve ledgers.

## A. A cheaper replica

µs per payment on one gateway without clients, by `perf`, on a busy Intel Xeon. "Before" is a twelfth of the gateways' profile at 100,000/s. "After" is at 30,000/s, with `GOEXPERIMENT=simd`. Each is one run.

| Part | Change | Commit | Before | After |
| --- | --- | --- | --- | --- |
| Decoding | A table of offsets, nonces and gas, with no `Payment` and no pointer for each record. A bare transfer is located by its RLP prefixes. | 6294e9c | 0.27 | 0.05 |
| Transaction hashes | Unchanged here. The gain is that of the 8-lane Keccak. | | 0.40 | 0.18 |
| Index and lookup cache | One table with one cache line per operation, whose cells expire by ordinal. The cache keeps the batches instead of copying their payments. | 6294e9c | 0.27 | under 0.1 |
| Merkle tree, for 200 proofs/s | Batches carry their subtree roots. Lower nodes are hashed only for the paths that need them. | 6294e9c | 0.27 | under 0.08 |
| Ledger | Effects are read from the batch's bytes. **No gain:** it waits for memory. | 6294e9c | 0.40 | 0.40 |

| Later change | Commit | Gain |
| --- | --- | --- |
| The prefetch of undo records collects its positions first. A mispredicted branch between two loads had kept their misses from overlapping. | 8f29101 | `BenchmarkFollowChain`, apply: 503 and 499 ns, then 412 and 437. Producers share it. |
| Merchants' streams, logs and blocks of hashes read the table. One subscriber had made a gateway decode and hash everything again. | 0a5453a | Not timed alone. Reads of blocks were 0.08 µs in the profile above. |
| A gateway returns to its own broker after 30 s. They had drifted to one broker. | 7107473 | Not timed. It evens the brokers' load, and does not lower its sum. |

6294e9c alone, against its parent, without vector code, at 15,000/s on four busy cores: the cheapest gateway without clients took 4.22, 4.11 and 4.22 µs, against 4.56, 4.56 and 4.78.
That is half of what the rows above add up to, and the difference is not explained. About 3 µs of either figure is the cost of messages, which does not grow with the rate.

**What is left of the 1.3 µs.** A light gateway shows that 0.27 is per message. The rest is about 0.35 for the ledger, 0.2 for the table with its hashes, 0.3 to read, decrypt, copy and hash the bytes, and the index, the filter and the collector.

**Not built.**

- Hash prefixes from the leader would save about 0.15 µs, and add 6% to every batch and to the history.
- Account indexes from the leader would save one cache miss of three, and make the order of accounts part of the protocol.
- Lazy hashing saves nothing. One lookup by hash needs all of them, and wallets always ask.
- A ledger that applies a block at a time falls back to batches at the first `pending` read.

## B. Gateways without a ledger

Three shapes were considered.

| Shape | Verdict |
| --- | --- |
| The leader returns positions and a certificate to each gateway. | It puts work for each gateway on the leader's serial loop, and needs a second copy of the rules for reverts, takeovers and freshness. |
| A remote implementation of the APIs' backend | The APIs read whole entries from the view. Every new method would need a remote twin. |
| **Brokers filter the stream by origin, and whole calls are forwarded** (9be69bc) | The same state machine runs on excerpts, so the simulator covers it, and a new read method needs nothing. |

An excerpt is a message type of its own. As a format of entries, any gateway could have sent a broker a forged header under a valid signature.

Calls share two multiplexed links to each replica. A pool of HTTP connections was rejected on paper: every read waits 500 ms in a takeover, which means either thousands of handshakes, or a bound that one client can fill.

**What the tests found.**

- The simulator: a light gateway cannot detach a certificate, which needs every hash of its block. That is now a documented limit, and the check exempts it after a void or a skip.
- The scenario `light-gateways`: a frozen gateway passed a repeat to a healthy replica, and returned its preconfirmation. That breaks promise 5 as written. It now hands off only while it is preconfirming, and weakens the answer otherwise.
- Stock clients with one producer left: the resend of another node's accepted payment got -32005, and viem reported a failure. Such sends now go to a replica too (170e201).

## Comparison

1a285e4 on a quiet machine with 32 vCPUs of AMD EPYC, loopback, fsync on, 2 million wallets, Zipf senders, 10 s from a cold start. Three runs of each, alternately, with `experiments/gatewaycost/measure`. No check failed.

| `250000 --send-to gateway-0..9` | 12 ledgers | 3 ledgers, `--light-gateways 9` |
| --- | --- | --- |
| p99, ms | collapsed at 173,000/s; 187; 130 | 64; 128; 62 |
| All gateways, µs per payment | 44.6; 34.6; 34.5 | 26.4; 27.0; 25.8 |
| The cheapest gateway without clients, µs | 1.63; 1.31; 1.32 | 0.27; 0.25; 0.30 |
| All brokers, µs | 7.2; 8.6; 8.6 | 7.4; 7.5; 7.3 |
| Bytes that it receives per payment of the chain | 141 | 1 |
| A gateway's memory, MiB | 717 to 1,197 | light: 78 to 318 |

The host withheld the most CPU time during the run that collapsed: 5 s, against 1 to 3 s in the others.

| `20000 --wallet-calls` | 12 ledgers | 3 ledgers |
| --- | --- | --- |
| p99, ms | 28.5; 27.8; 25.8 | 34.0; 31.0; 32.5 |
| p99 of the reads before a send, ms | 11.6; 11.5; 10.7 | 17.1; 15.1; 15.4 |
| All gateways, µs per payment | 407; 414; 389 | 630; 613; 627 |

Light gateways save 8 µs on a payment, and cost about 220 µs on one with all of its reads. So on one machine they win only if fewer than one payment in 25 has reads.

**Memory and traffic.** At 20 million wallets and 20,000/s, light gateways held 105 and 143 MiB beside replicas of 1.6 GiB (one run). A light gateway reads only the header of a snapshot, so nothing in it grows with the wallets.
**100 million wallets and 100 gateways were not run.** By the table, 100 light gateways would receive 100 bytes per payment of headers and heartbeats at 250,000/s, and each payment once: less than two gateways with a ledger.
