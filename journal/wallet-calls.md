# Load that pays as a stock wallet does

Throughput was known only for clients that send bytes which they signed earlier, over a few shared WebSockets. A wallet also reads, has its own token, and fetches a proof.

## What viem sends

Recorded with `onFetchRequest`, from default viem 2.58.15 at `/wallet` of a private devnet:

| Action | Calls |
| --- | --- |
| `sendTransactionSync` | `eth_fillTransaction`, `eth_sendRawTransactionSync` |
| `sendTransaction`, then `waitForTransactionReceipt` | `eth_fillTransaction`, `eth_sendRawTransaction`, a null receipt, `eth_blockNumber`, `eth_getTransactionByHash`, a null receipt, `eth_getBlockByNumber`; 4 s later `eth_blockNumber` and the receipt |

There is no `eth_chainId` and no separate read of the nonce. Only the first action ever sees a preconfirmation, so `--wallet-calls` models that one, and adds the proof.

## Decisions

| Question | Choice | Rejected without being built |
| --- | --- | --- |
| Transport | One HTTP request per call on pooled connections, which is viem's default | A WebSocket has one token, so it would take one per sender. Tokens of 100 addresses would hide the nodes' first checks, at 140 µs each. |
| A sender's payments | They overlap | Waiting for the previous one is a closed loop: Zipf's busiest sender has about a tenth of the load, and would be limited to one payment per latency. |
| The right nonce | Linearizable, judged by the checker from recorded times. It is exact for a sender with one payment in flight. | Equality with the signed nonce is wrong when payments overlap. |
| Proofs | Hash and position of each one, signatures of a sample | Four signature checks for each payment would cost several times the rest of the generator. |
| A refused proof | The payment is a miss | Otherwise a node could improve its latency by shedding proofs. |

## Cost

Against a server that replays recorded responses, with the generator on 2 cores of a busy Xeon: 76 µs per payment at 15,000/s, 30 µs of them in the kernel, and 82 µs at 25,000/s,
which saturated the 2 cores. Validating and searching JSON took 15%. 50,000/s was not run, and by these figures needs 4 cores. A token takes 71 µs to issue, and has 330 bytes.

At 300 payments/s the check passed in the scenarios `leader-kill`, `leader-cut`, `leader-pause`, `two-producers-lost`, `frozen-tail`, `log-outage`, `restart-all` and `survivor-voids` (136 voided).

## The first measurement

4820c81 on one machine of 32 vCPUs (AMD EPYC), a private default devnet, 15 s from a cold start, three runs. The host withheld much CPU time in the first two. No check failed.

| Offered/s | Confirmed/s | p50, ms | p99, ms | Gateways, cores | Generator, cores |
| --- | --- | --- | --- | --- | --- |
| 20,000 | all | 19, 26, 16 | 71, 62, 27 | 11.3, 11.2, 10.9 | 5.1, 4.8, 5.3 |
| 50,000 | 33,309, 36,167, 43,476 | 2,140, 1,535, 175 | miss, 11,444, 7,201 | 13.6, 14.6, 15.3 | 5.4, 5.8, 6.1 |

The target of 50,000/s is not met. The estimate of 4 cores for the generator was wrong: it takes 5 at 20,000/s. At 50,000/s nearly all of the latency was the generator's scheduling lag. Whether the generator or the gateways held it back is not known; neither was profiled.

## Where the time goes

**Roofline.** A request takes each end a write, a read, a read that finds nothing, and a wake-up. With warm caches that is 19 µs for both ends, and 23.5 over HTTPS (`BenchmarkCall`, three runs on a Xeon; handshakes were not timed).
The fill's barrier adds one wake-up and a share of 300 probes a second. With a first token check for about a third of the payments, and 12 replicas, a payment needs about 130 µs in all: 6.5 cores at 50,000/s.

`scripts/profile 1500 --wallet-calls`, one gateway, all processes on two cores of a busy Xeon, after the changes below but the last. The gateway took 311 µs per payment:

| Part | µs | Part | µs |
| --- | --- | --- | --- |
| Links to other nodes, outside steps | 41 | The proof | 33 |
| fasthttp | 39 | The fill, with its barrier | 33 |
| System calls of the three requests | 38 | Steps of the loop | 32 |
| The `jsonrpc` layer | 34 | Tokens | 26 |
| The scheduler | 16 | The rest | 19 |

The profile is flat, and the same code takes several times as long as in a benchmark, probably because each wake-up finds cold caches. A wrong guess was that each step wakes all waiting fills: the barrier's wait took 14 µs.

| Change | Its own gain |
| --- | --- |
| `init` creates an Ed25519 token key, which is verified with an expanded key. | A first check takes 49 µs, against 106 to 122 for ES256. A login service that signs with ES256 gains nothing. |
| The HTTP write buffer has 8 KiB. | A response of 4.7 KB takes one write: 23.7 to 26.4 µs per request became 20.6 to 22.1. |
| The transaction argument is decoded without reflection. | 4.3 to 1.5 µs |
| Each of the generator's sessions has its own connection and goroutine. | 29.5 to 37.4 µs per three calls became 27.7 to 31.6, with the server (`BenchmarkSession`). |
| A block's finality certificate is verified once. | Two signature checks less for each proof of a final payment. They took 16 of the gateway's 278 µs per offered payment in an overloaded run, where proofs come after the seal. |

**HTTPS.** Two gateways of one devnet, one with `rpc_tls`, took 1,000 payments/s for 5 s alternately, all on two busy cores. A payment cost 344, 375 and 348 µs over HTTP, and 420, 471 and 392 over HTTPS, with the handshakes
of the generator's connections. Two of the three runs over HTTPS had a p99 of 0.5 to 0.7 s, against at most 0.13. The likely cause is that a slow answer makes the generator open more connections, whose handshakes slow it further.

## The second measurement

Before and after those changes, alternately, on 32 vCPUs of an AMD EPYC: `--rate 50000 --duration 8s --ramp-up 2s`, which offers 44,400/s on average, on a private devnet. No check failed.

| Gateways | Build | Confirmed/s | p50, ms | p99, s | Within 100 ms | Gateways, cores | Generator, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | before | 36,200; 40,308; 40,953 | 571; 92; 87 | 4.0; 2.8; 2.3 | 16%; 53%; 54% | 13.3 to 14.5 | 6.5 to 7.0 |
| 12 | after | 40,590; 40,330; 40,036 | 69; 58; 87 | 2.3; 2.3; 2.9 | 63%; 63%; 55% | 12.8 to 13.1 | 6.2 to 6.5 |
| 4 | after | 31,747; 30,995; 33,052 | 1,149; 1,262; 869 | miss; miss; 3.8 | 7 to 13% | 11.0 to 11.4 | 6.2 to 6.3 |

**The target is still not met, and CPU time is not what limits the rate.** Four gateways stop near 8,000 payments/s each, on 3 of their 12 threads, while 11 cores are idle. With 12, the busiest sender's gateway is offered about that much,
which would explain the tail: its payments wait for one of the generator's 833 sessions, and show as scheduling lag.

The suspect is a convoy on a `sync.Mutex`, as the generator once had. Each request takes the lock of the connection table twice, and that of the client table three times, two of them inside the first.
That is 72,000 acquisitions of the client table's lock per second, and a starving mutex costs a wake-up for each. Commit 5ecda31, which is not on main, gives those tables the generator's spinning lock. It was not timed, because two cores cannot show it.
If it does not help, take a mutex profile: the token cache, the proof tree and the replica's read lock are next.

## The locks were not the limit

A mutex profile of one gateway on four cores put the connection table first, so it and the client table left the request path: a connection pins its client's counters, and eviction uses the clock algorithm. The token cache got 16 shards. The spinning lock of 5ecda31 was not used: it burns CPU time while the OS has descheduled its holder.
**That gained little.** The same workload, alternately, on the EPYC:

| Build | Confirmed/s | p99, s | Steal, core-seconds |
| --- | --- | --- | --- |
| 47209881 | 39,497; 41,161; 41,282 | 2.9; 2.5; 2.4 | 3.2; 3.9; 1.3 |
| 394e24af, without those locks | 40,434; 35,113; 41,232 | 2.2; 3.8; 2.1 | 6.2; 16.7; 0.3 |

All processes together took about 25 cores, which is also where plain payments saturate that machine. The busiest sender's gateway is offered 9,800 payments/s and served about 6,600, while the others kept up.
Giving every node 8 threads did not help later either. So the limit is most likely the machine's CPU time and wake-ups, of which that gateway gets only its share. No profile of all 32 cores was taken, so this is inferred.

The profile on four cores is flat, at 247 µs per payment and 3,500 payments/s: 38 in socket calls, 24 in tokens, 31 in the proof, 27 in the fill, 24 in the links, 20 in allocations. With warm caches the three requests would take 57 for both ends.
So the changes remove wake-ups and waits, not instructions:

| Change | Its own gain |
| --- | --- |
| The proof of a payment that a fresh view holds as preconfirmed needs no barrier, unless its block is due. | The proof's p50 fell from 4.4 to 0.7 ms on four cores. |
| A gateway with over 2,400 barrier reads a second probes 100 times a second, not 300. | With the change above, 0.85 cores became 0.78 on the gateway, and 0.85 became 0.72 on the producers. A fill's p50 rose from 4.6 to 7.3 ms. |
| The generator uses 8 threads. | 6.5 cores became 5.1. |
| A step wakes its readers after it has released the replica's lock. | Not timed alone |
| The generator opens the connections for 100 ms of its load first. | See HTTPS below. |
| A request that exceeds its client's share keeps its connection. | Not timed alone. In an overload, reconnects had taken 15% of the gateway's CPU time and 43% of the generator's. |

96c53368 also has other work on gateways and producers. Three runs, not alternated with the builds above:

| Senders | p50, ms | p99, ms | Steal, core-seconds | Gateways; generator, cores |
| --- | --- | --- | --- | --- |
| Each keeps to a gateway | 133; 29; 29 | 1,496; 90 to 100; 69 | 3.6; 0.4; 0.7 | 13.0 to 13.8; 5.1 to 5.4 |
| `--spread` | 69; 39; 35 | 236; 219; 77 | 3.2; 0.3; 0.6 | 13.7 to 13.8; 5.0 to 5.2 |

**The target was met in two runs of three, and has no margin.** Every payment was confirmed, and every check passed. A filter cut the last digits of the second run's p99.
The next steps are the mutex of the proof tree, which now leads the mutex profile, the 10 KB that a payment allocates, and three deadline changes per request.

## HTTPS and the SDKs

One gateway with `rpc_tls` on four busy cores of a Xeon, over loopback. One run each, unless there are three figures.

| Client | A payment: latency; client's CPU | Its verified proof |
| --- | --- | --- |
| Go SDK, one at a time | 3.6 ms; 0.4 ms | 1.1 ms; 0.8 ms |
| Go SDK, 8 at a time, a new connection for each request | 8.9 ms; 1.3 ms | 9.4 ms; 2.6 ms |
| TypeScript SDK on Node, one at a time | 8.3 ms; 7.0 ms | 16 ms; 18 ms |

`experiments/sdkcost` has both programs. A request on a new connection costs the gateway about 660 µs. The TypeScript proof is slow, probably for its four Ed25519 checks in JavaScript, and was left alone: the native check is asynchronous, and `verifyProof` is not.

With one request per payment at 5,000/s, HTTPS cost the gateway about 140 µs against 105. **The worst gap was its tail,** a p99 of 0.5 s against 15 ms: a handshake delays its request, so the next requests open more connections.
With the bench's pool opened before the load, p99s of 394, 27 and 532 ms became 109, 50 and 34. The Go SDK kept only 64 idle connections, and so repeated handshakes: with 1,024, 200 concurrent wallets cost the gateway 0.76, 0.72 and 0.60 s instead of 1.43, 0.91 and 0.90.

## Fewer allocations

A profile of one gateway at 3,500/s was still flat: 17% in system calls, 12% in first checks of tokens, and 7% in allocations.

| Change | Its own gain |
| --- | --- |
| The fill and the proof use the server's pooled result buffers. | By the profile, 2.7 KB for each payment |
| The index's prefetch no longer uses `slices.Chunk`, which moved its caller's array to the heap. | 1 KiB for each payment that arrives alone |
| A verified token is parsed in one pass. | `BenchmarkCheck`, a first use: 72, 67 and 74 µs became 55, 66 and 66, and 47 allocations 27. |

Together they cut a gateway's allocations by a fifth. Its CPU time at 3,000/s on three busy cores did not change: 0.71, 0.70 and 0.74 cores against 0.71, 0.71 and 0.72.
On 32 EPYC vCPUs, with the workload of the second measurement, on used memory and without steal time, alternately, two runs each. dcfa9a7f has changes of the producers too.

| Build | p50, ms | p99, ms | Gateways, cores |
| --- | --- | --- | --- |
| f84128a9 | 27.7; 27.4 | 62; 64 | 12.9; 13.0 |
| dcfa9a7f | 26.7; 25.7 | 60; 50 | 12.8; 12.7 |

**JSON-RPC batches of 100 over HTTP cost no more CPU time than a WebSocket.** At 300,000/s for 15 s, f84128a9 confirmed 296,000/s, with 8.0 cores in the gateways against 8.2. The p50 was 60 ms against 36, and the p99 235 against 110.
That is one run each, with about 20 core-seconds of steal time. A batch is answered with its slowest payment, and concurrent batches reorder a sender's nonces, which probably explains the gap.
