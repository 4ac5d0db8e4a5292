# Readers and reads at scale

## Problem

The target is 2,000 full-stream readers, 100,000 address subscriptions and 100,000 reads/s beside 3,000 payments/s, with a
preconfirmation p99 within 20 ms, on one 32-vCPU machine that also runs the load generator. On an idle machine the p99 was 38 ms.

"Idle" below is a 32-vCPU AMD EPYC VM that ran nothing else. "Shared" is one of the same kind on which other jobs ran builds and tests,
so only its CPU figures are comparable. Latencies are p50 / p99 / p99.9 in ms. Unless a line says otherwise, a figure is one run of 8 s.

## Roofline

| Load | Work | Cores, both ends |
| --- | --- | --- |
| 2,000 readers, bytes | 6 million payments/s of 235 bytes in JSON: 1.4 GB/s, copied three times at about 8 GB/s | 0.5 |
| 2,000 readers, writes | One per reader and pause. A loopback write and its read measured 10 and 15 µs on this VM, with the wake-up. | 5 at a pause of 10 ms, 2.5 at 20 ms |
| 100,000 reads/s, parsing and lookup | About 3 µs each | 0.3 |
| 100,000 reads/s, one write each | The same 25 µs, twice | 5 |
| 100,000 addresses | One map lookup per payment | 0 |
| 100,000 subscriptions | 333,000 heartbeats/s of 270 bytes | 0.3, if they share writes |

Writes and wake-ups dominate, not bytes or JSON. The binary stream therefore costs the same as JSON here: 5.8 against 5.7 gateway cores,
and 7.0 in the generator for both. Its gain is on a real link.

## Each load alone, and together

Idle. "Before" is `de3c3e5` with its own generator. "After" has the staged reads, the inline writes and the generator's shared decoding.
R is `--readers 2000`, Q is `--reads 100000`, M is `--merchants 1000 --merchant-addresses 100`, and S is M with `--merchant-subscriptions 100`.

| Load | Variant | Preconfirmation | Generator's lag, p99 | Gateway cores | Other |
| --- | --- | --- | --- | --- | --- |
| none | before | 3.6 / 7.2 / 11.7 | 0.7 | 3.6 | |
| | after | 3.2 / 6.2 / 9.4 | 0.6 | 3.6 | |
| Q | before | 4.2 / 7.7 / 10.8 | 1.2 | 10.5 | Producers 4.2 cores |
| | after, probes not paced | 3.6 / 6.4 / 7.9 | 0.9 | 6.7 | Producers 3.9, reads 1.7 / 5.2 |
| | after, 300 probes/s | 3.5 / 6.7 / 9.1 | 0.8 | 6.2 | Producers 3.4, reads 2.2 / 7.1 |
| S | before | 3.7 / 8.8 / 15.7 | 2.3 | 5.1 | |
| | after | 3.4 / 7.3 / 15.8 | 0.9 | 3.9 | |
| R | before, pause of 60 µs per reader | 4.7 / 15.2 / 56 | 4.8 | 6.7 | Seal at the reader 5.5 / 38 |
| | after, 60 µs | 4.5 / 18.4 / 68 | 8.5 | 5.7 | 5.9 / 17 |
| | after, 150 µs | 4.1 / 25.3 / 77 | 9.9 | 4.6 | 10 / 30 |
| Q, R, M | before | 7.4 / 37.8 / 68 | 11.6 | 11.3 | Generator 7.0 cores |
| | after, 60 µs | 5.1 / 19.1 / 91 | 5.9 | 8.5 | Generator 7.5, seal 6.2 / 19 |
| | after, 150 µs | 4.1 / 22.0 / 66 | 8.0 | 7.5 | Generator 5.9, seal 10 / 29 |
| | after, 300 µs | 3.7 / 34.8 / 97 | 24.6 | 7.2 | Generator 4.9, seal 17 / 56 |

The medians follow the number of writes. The tails of the runs with R are the generator's own: see below. The pause is now 120 µs, which is
20 ms at 167 readers: between the two best rows, as a longer one only delays readers. Pacing the probes costs a read 0.5 ms at the median
and removes all of the leader's extra load, which would otherwise grow with the number of gateways.

## Changes in the node

| Change | Why | Gain by itself |
| --- | --- | --- |
| Reads run in stages: on the reading goroutine, then as a group behind one probe, and alone only for I/O or a long wait. A barrier counts from the call's arrival, so a receipt poll needs one probe, not two. | A goroutine, its stack growth and a timer cost more than the read. | Q above: 6.9 cores over the idle load became 3.1. Not separated from the inline writes. |
| A feed writes to its readers in a loop on at most half of the threads, without waiting. | Go polls the network only when a thread has no goroutine, so 167 woken writers held up every message of a payment. | R above: 6.7 to 5.7 cores. |
| A connection's subscriptions share a heartbeat shard. | 100 subscriptions got 12 writes per period. | S above: 5.1 to 3.9 cores, with the inline writes. |
| A payment's response is written inside the step while at most 8 payments wait. | It saves a wake-up. | 50 to 27 µs per call below. On the shared devnet, three alternating runs gave a p50 of 3.6, 3.1 and 7.2 against 10.1, 2.9 and 5.5 without: not resolved. |
| A large HTTP response is written directly. | It went through a pipe, and a system call per 4 KiB. | 13 to 8 µs per payment in batches of 100. |
| The descriptor table is grown at the start. | A loop of `dup` in a process with two threads stalled for 20 to 36 ms at 256, 512, 1,024, 2,048 and 4,096. | See [below](#the-descriptor-table-alone). |

CPU per call of the wallet API and a minimal client in one process, in µs, with a backend that answers at once. Shared, 2 threads, three
alternating runs. The harness was `BenchmarkCall` of `internal/api/jsonrpc` with the real handlers.

| | WebSocket, one call | WebSocket, 100 in flight | HTTP, one call | HTTP, batch of 100 |
| --- | --- | --- | --- | --- |
| `eth_getBalance`, before | 45 to 60 | 12.9 to 13.4 | 25 to 27 | 6.7 to 7.6 |
| after | 23 to 24 | 3.0 to 3.8 | 25 to 28 | 2.6 to 3.1 |
| `zanzibar_getTransactionStatus`, before | 46 to 58 | 13.4 to 14.7 | 25 to 27 | 7.6 to 8.3 |
| after | 22 to 23 | 3.2 to 3.5 | 25 to 28 | 2.3 to 2.8 |
| `eth_sendRawTransactionSync`, before | 48 to 54 | 10.4 to 11.0 | 31 to 32 | 12.5 to 13.4 |
| after | 26 to 28 | 10.5 to 11.3 | 31 to 33 | 7.3 to 9.0 |

A single call now costs about one loopback exchange. Pipelined payments did not gain: their profile is flat, over the hash, the receipt, the
copies and the JSON. A hand-written parser for plain requests was not built: gjson takes 24% of the profile of the batched cases, which is
under 1 µs beside the 49 µs of a sender's recovery.

### A flood of pending reads

64 HTTP connections sent batches of 1,000 `eth_getBalance` in a closed loop to a gateway that also took 250 payments/s. Shared, two
alternating runs of 6 s. Without a flood, the payments' p99 was 6 to 17 ms.

| Tag | | Payment p99 | Reads per second |
| --- | --- | --- | --- |
| `latest` | before | 11, 21 | 595,000, 458,000 |
| | after | 26, 15 | 636,000, 753,000 |
| `pending` | before | 303, 182 | 95,000, 100,000 |
| | after | 25, 22 | 644,000, 749,000 |

The turns of [json-rpc-server.md](json-rpc-server.md) paced only the start of a read. Each answer to a probe then woke up to 50,000 goroutines.
A group now waits once, and takes turns again afterwards.

## Unknown hashes and old receipts

A hash that is not in the window went to a producer, which serves about 2,000 hits or 4,000 misses a second. Polls of unknown hashes filled that
queue, and reads of payments older than the window could not exceed it however many gateways there were.

| Option | Verdict |
| --- | --- |
| Batched lookups | Not built. A miss takes 40 µs in the producer's index, so 40,000/s need 1.6 cores there, and a larger flood starves the rest again. |
| A cache of absent hashes | Not built. It helps only with repeated hashes. |
| A larger window | Not built. Its entries are full of pointers, which every collection scans. |
| A cache without pointers, a Bloom filter, and turns by connection (`internal/api/lookupguard`) | Chosen. The filter answers misses only while it covers the whole chain. After that, and after a restart, the turns protect other clients. |

Shared. Four WebSockets polled 40,000 random hashes a second on one gateway, while 1,000 receipts from beyond its window were read over HTTP at 200/s.

| | Old receipts refused | Their p50 / p99 | Polls refused |
| --- | --- | --- | --- |
| before | 571 | 199 / 345 | 79% |
| after | 0 | 0.6 / 1.4 | 0 |
| after, on a gateway restarted at height 71: the turns alone | 0 | 8.2 / 16.5 | 83% |

`--reads 100000 --read-age 30s` for 60 s, shared: 160,873 of 6 million reads were refused before, and none after.

## The generator

| Finding | Change | Result |
| --- | --- | --- |
| Every reader parsed JSON in buffers of its own, under a semaphore. | Shared read buffers, and one decoding per distinct event. | Shared, Q, R and M: a seal reached the readers after 459 / 1,133 ms before, and 7 / 22 ms after. The CPU stayed at 7 to 8 cores, of which 4.3 are system calls. |
| A collection took 87 ms and stopped the sends. `GOGC=400` did not help. | Readers keep references to batches, not 48 KB of digests each. An untouched ballast postpones collections. | Shared: the lag's p99.9 fell from 58 to 12 ms with the first change. |
| 100,000 single HTTP reads/s opened thousands of connections in the first second, and 3% failed. | A pool of 128 goroutines and connections per node. | No failed read. Waiting inside fasthttp's pool instead piled up 3.4 GiB of goroutines. All three runs were on a saturated machine. |

## Unsent responses

A review found that results of up to 16 KiB counted against no shared budget: 8 WebSockets that sent `[1,1,…]` and never read held 1.3 GiB. Every
queued response is now charged with the request that it retains. Past the budget, a connection with a backlog is not read, which costs an honest
client nothing that closing it would. A payment's result is charged but never refused, because -32005 would say that it was not taken.

## Result

Main at `41d8dbf`, which also has the devnet's preferred CPUs, with the same generator throughout. A fresh devnet per run. No check failed and no
payment or read was refused. The host made the vCPUs wait for 0.1 to 4.7% of the time.

| Load | Runs | Preconfirmation | Reads | Merchant after payer | Gateway cores |
| --- | --- | --- | --- | --- | --- |
| Q, R, M | 3 of 20 s | 4.3 / 11.0 / 17, 4.4 / 10.4 / 15, 4.2 / 9.9 / 15 | 3.0 / 9.1 to 9.5 | 0.5 / 5.2 to 5.6 | 6.8 to 7.2 |
| the same without preferred CPUs, alternating | 3 of 20 s | 4.7 / 12.2 / 19, 4.5 / 10.1 / 14, 6.2 / 14.7 / 20 | 3.2 to 3.7 / 9.5 to 11 | 0.3 / 5.2 to 5.7 | 8.0 to 8.4 |
| the same on the nodes of `de3c3e5` | 1 of 12 s | 7.9 / 23.1 / 38 | 4.3 / 21 | 0.1 / 9.7 | 11.4 |
| Q, binary R, M | 1 of 12 s | 4.3 / 11.2 / 16 | 3.0 / 9.3 | 0.5 / 5.5 | 7.0 |
| Q, R, S | 1 of 12 s | 4.2 / 10.1 / 14 | 2.9 / 9.1 | 0.4 / 5.3 | 7.9 |
| Q, R, M, with one HTTP request per read and payment | 1 of 12 s | 6.9 / 21.5 / 44 | 5.0 / 19 | 0.2 / 7.9 | 11.2 |
| M | 2 of 12 s | 7.9 / 22.1 / 34, 3.9 / 10.2 / 14 | | 0.2 / 6.3, 0.6 / 5.1 | 3.1, 3.8 |
| `--rate 5000 --hot-sender 1` | 1 of 60 s | 3.0 / 6.9 / 13 | | | 3.7 |

A seal reaches the readers after 10 / 23 to 25 ms with Q, R and M. The first run of M shared its call with the host's longest waits. Single HTTP requests miss the
target by 1.5 ms: with their clients they take 7 more cores than a WebSocket.

Ten minutes earlier, another sandbox made its vCPUs wait for 14 to 22% of the time, and nothing met the target there. With Q, R and M, three runs of 12 s each
had these p99s: `de3c3e5` 90, 205 and 62; main 86, 102 and 42; main without preferred CPUs 30, 65 and 31; and with them for all but the gateways 65, 32
and 58. Preferred CPUs seem to hurt on such a host, perhaps because a confined node cannot leave a vCPU that is not running. The host's load varied too
much to be sure.

## The descriptor table alone

A fresh devnet with one gateway got 9,000 connections at 3,000/s, open loop. Each called `eth_chainId` once and stayed open. Latency runs from the scheduled connect to
the response. The builds with and without `fdtable.Reserve` ran alternately, on loopback, on a 32-vCPU AMD EPYC VM shared with other work (load average 24 to 31). No disk write is involved.

| Runs 1 to 4 | p50, ms | p99, ms | Worst, ms | Connections over 10 ms |
| --- | --- | --- | --- | --- |
| With | 0.66, 0.60, 0.56, 0.54 | 10.6, 3.8, 4.6, 31.1 | 17, 15, 12, 61 | 100, 20, 1, 179 |
| Without | 0.69, 0.67, 0.61, 0.73 | 29.6, 26.7, 22.2, 25.1 | 39, 41, 40, 36 | 392, 423, 366, 576 |

It stays: 25 lines and 1 MiB of kernel memory. It had fewer slow connections in all four pairs, and a lower p99 in three. The fourth run's stall was not traced.
The gain comes only once per process, while its connection count first grows, as when clients reconnect after a gateway's restart.
