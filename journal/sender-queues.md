# One queue for each sender

**Replaced** by [shedding by nonce](shedding-by-nonce.md). The code is in 7ffedd00.

**Problem.** [crash-18](bugs/crash-18-overload-with-several-gateways.md): gateways refused without knowing the sender, so the successors of a refused nonce used up the signature checks.
And one sender at 200,000/s got 80,000 to 151,000/s on idle nodes.

## The model

`internal/gateway/overloadmodel_test.go` joins real gateways and a real sequencer by one queue of checks, with clients like the generator's. A run takes seconds.
Its gateways have unlimited CPU, and it has one route, no seals and no handovers. **It was too kind:** see the real processes below.

## The single sender had two causes

1. One Submit that is 82 ms late puts 16,384 successors into the parking table, which then evicts, and the gateway refused.
2. After one refusal, the generator sent at most 256 payments of that sender per 10 ms, for ever. That also pinned the top Zipf sender from 213,000/s on.

| Model, one Submit 120 ms late | Thousands confirmed in seconds 1 to 4 | Refusals |
| --- | --- | --- |
| Before | 197, 41, 25, 25 | About 1,000 |
| The generator's burst grows with the sender's new payments (666b3c18) | 197, 193, 200, 200 | Some |
| Only the gateway's change: it takes an evicted payment back | 197, 200, 200, 200 | 0 |

That the first refusal of the real runs was this eviction is an inference. They were not repeated, because four cores cannot offer that rate.

## Design

A payment's distance is its nonce less the sender's next one in the view. Gateways send by distance, refuse the greatest, and keep what is beyond a window that follows the sender's advance.
The recovery of senders starts only after a hold of 1 s or an eviction, so a stall costs none. docs/architecture.md has the rules.

Model: capacity 30,000/s, 4 gateways, 10,000/s with a surge of 4 s, Zipf 1.1. Thousands confirmed per second, in the last five seconds of 13, while the backlog drains.

| Clients | Surge | Before | After |
| --- | --- | --- | --- |
| One gateway, and the next after a failure | 4 times | 23, 21, 18, 15, 19 | 30, 29, 30, 30, 29 |
| Spread | 4 times | 14, 10, 14, 12, 14 | 29, 30, 29, 30, 30 |
| Spread, batches of 20 | 4 times | 14, 13, 13, 17, 19 | 25, 30, 30, 31, 28 |
| Spread | 2 times | Not drained | Drained in second 12 |

These precede the last three rows of the next table.

| Step | Result |
| --- | --- |
| The ordering ends after 500 ms without a refusal | Fell to 6,000/s. A busy sender's backlog moved to a gateway that had just stopped ordering. Hence `gapDuration`. |
| Least nonce window 64, 8, 2, 1 | Batches at 4 times executed about 24, 26, 28, 29 thousand/s. I had expected a wide window to help. It only sends more behind gaps. |
| Keeping two admission windows, not half of one | 1 to 3 thousand/s more with a least window of 64, and none with 2. Dropped for its latency. |
| No early end for the other calls of a batch with a refusal | Fell to 15,000 checks/s, because the clients did not learn of the gaps. |
| A window that was closed for 1 s ended the probes, and so opened | An older bug. At a capacity of 10,000/s the queue grew without bound. The probes now go on. |
| Real processes: if recoveries fall behind, refuse all unrecovered payments | 8,000 to 17,000/s, no better than before. It dropped the resent nonces. Refusing the highest nonces gave 12,000 to 20,000. |
| Real processes: blocked payments wait 4 s, not 1 s | 16,000 to 30,000/s in the same run. Their refusals had opened new gaps while the producers were idle. |
| Real processes: a nonce gap also ends the waits of its batch | 15,000 to 23,000/s became about 30,000 with batches. The top sender had stood still for 3 s. |

The rows of real processes are one or two runs each.

## Real processes

Four cores of a Xeon whose other cores were busy, loopback, 3 producers, 3 brokers, 4 gateways, 100,000 wallets, and the same generator for both builds. The fsync cost was not measured.
Each figure is one run's mean of thousands confirmed per second, from the start of the surge to the end. Runs alternate.

| Setting | Before | After |
| --- | --- | --- |
| Producers on one core without vector code (best second 10,000/s); batches of 20; 2,500/s, and 20,000/s for 5 s | 3.3; 5.5; 3.8 | 5.2; 4.8; 5.0 |
| All on the same cores; no batches; 25,000/s, and 150,000/s for 3 s. The host was quieter in the third pair. | 31.4; 31.6; 59.2 | 35.5; 30.6; 58.0 |
| All on the same cores; batches of 20; 20,000/s, and 90,000/s for 3 s. Not alternating. | 26.3 | 22.2; 28.6 |

One more pair of the last row ran on a quiet host, where the surge was only just an overload. Before, it was held without a refusal. After, with a slower start, it had 28,000 resends and ended 2 s later.

**The target of 90% is missed on real processes,** and on shared cores the gain is within the noise. Only the third pair on shared cores came near draining its backlog.

- On shared cores, a recovery at the gateway costs as much as the check that it spares, and the refusals take another core. The generator ignores `retryAfterMilliseconds`.
- With batches, the first seconds of shedding confirm a fifth of the capacity. Gateways begin at different times, and a batch ends only with its slowest sender.
- The loss with the producers as the bottleneck is not explained. Suspects: handovers with a full parking table, failed routes, and the -32002 of parked calls, whose resends are checked again.

## What it leaves

- The first second of an overload is still held, and a busy sender's payments wait up to 4 s. So admitted calls miss a p99 of 150 ms, and refusals one of 50 ms.
- A gateway that lacks the CPU for the recoveries refuses the highest nonces, which starves old, busy accounts meanwhile.
  A guess of the sender from the nonces of the known queues could select what to recover.
- Light gateways and nonce keys have no distance. They get fair turns and lose suffixes, but spread senders still leave gaps there.
- The leader's parking, the pipeline of large payments and the dependency index are unchanged.
