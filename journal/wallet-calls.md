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
