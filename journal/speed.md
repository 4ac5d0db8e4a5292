# Speed after the baseline

The baseline is `cac8b52`: the first commit that did the main job. Unless a line says otherwise, runs are on an
idle 32-vCPU EPYC virtual machine, 3,000 payments/s, and are single runs of 10 to 15 s. Two runs of one build differed by up to 3 ms at
p99, so **most differences below are within the noise**. Only the last comparison was alternated and repeated.

## Roofline

A preconfirmation is 8 network hops, one fsync (0.4 ms), one sender recovery (49 µs), three signatures and four verifications.
With hot caches that is about 1 ms. A bare 3-of-5 write has a p99 of 1.0 to 1.8 ms. Throughput is bound by recovery: about 70 µs on a busy
core, so 7 cores per 100,000 payments/s.

The baseline had p50 4.6 ms and p99 9.2 ms, and used 15 cores for about 95,000 messages/s (estimated from the fan-out). Profiles showed
socket writes, futexes and Ed25519, and no single hot spot.

## Diagnosis

| Experiment | p50 / p99, ms | Reading |
| --- | --- | --- |
| Baseline, `GOMAXPROCS` 4, 2, 1 | 4.2 / 8.4, 4.9 / 10.2, 12.2 / 25.2 | One thread is useless: an fsync stops the network. |
| `c888223` | 4.0 / 13.2 | The first four changes below: 10 cores. |
| The same on tmpfs | 3.5 / 8.7 | The disk is not the main cost. |
| The same at 300/s | 3.0 / 6.0 | Nor is queueing. Cold caches and wake-ups are the likely rest. |
| No garbage collection, 4 threads | 4.0 / 8.0 | |
| The same, each node pinned to its own cores | 3.0 / 6.0 | The best result. Not adopted: a fixed split of the cores would cap the peak rate. |
| The same, all nodes on 14 cores | 3.3 / 6.4 | |
| The same, idle-priority spinners on all cores | 5.2 / 12.6 | Wrong guess: keeping the vCPUs awake made it worse. |

## Changes

| Commit | Change | Measured |
| --- | --- | --- |
| `693f3f0` | Socket calls that do not wake the runtime's monitor thread | These four only together: 15.2 to 9.9 cores. |
| `9732fd6` | Steps and writes on the goroutine that has the input | |
| `b74e4aa` | One gateway per append, hedged through a second | |
| `dcdd15b` | Entries streamed at once only to the gateways that wait for them | |
| | At most 2 uncommitted batches, against 1 | 60,000/s: p99 26 against 70 ms. 3,000/s: 10.4 against 7.6 ms. |
| | At most 3 batches without a majority of acks | Not measured alone. |
| | Heap headroom from the allocation rate | `GOGC=400` alone moved p99 at 60,000/s from 95 to 73 ms. |
| | Payment index expired by generations | Eviction took about 30 ms per seal. With a smaller heap headroom, 100,000/s on separate machines: p99 250 to 109 ms. |
| | Least-loaded verifier, and extra threads for its workers | 109 to 130 ms: no gain. |
| `827b20a` | 200 µs time slices for the workers | 109 ms. Slow steps coincided with steal time on two of the three producers' hosts. |

## Result

Three alternating 60 s runs, `cac8b52` against `827b20a`: **CPU fell from 17 to 9.6 cores, and p99 rose from 5.8 to 7.2 ms to 7.2 to 7.4 ms.**
The guess that fewer messages and wake-ups would lower latency was wrong on an idle machine. The cause is not isolated. The suspects are the batch windows,
serial inline writes to five brokers, and the loss of the race between two gateways. [cpu-affinity.md](cpu-affinity.md) found another cause.

## Overload

At 130,000/s offered on a shared machine, the first verifier confirmed 33 payments/s and blocks were 2.4 s apart: 90 worker threads starved the event loops, and kept
verifying payments whose clients had given up. Its 30 ms queue bound also refused a single batch of 1,000 on 2 cores. Now the workers run at a low priority, a burst may
queue for 1 s, and only a standing queue is shed. At 150,000/s offered, the median block held 129,000 payments and the worst gap was 1.21 s. [overload.md](overload.md) replaces that shedding.

On 2 cores, two feedback loops appeared. A search for a gateway asked slow brokers for more signatures. And a heap headroom that followed the
allocation rate grew with large payments, on a machine where first touching memory costs about 4 ms per MB. Both are bounded now, but bursts of large payments can
still overload 2 contended cores.

## 100,000 payments/s on separate machines

Two runs of 10 minutes gave a p99 of 115 ms and, with up to half of one producer's vCPUs stolen, 619 ms. Hot senders couple the three producers: a payment waits
for its predecessor at whichever one stalls. A producer collected garbage every 2 to 3 s, marking for 15 to 57 ms, so collections were the first guess. `GOGC=500` gave
104 ms over 100 s for 1.6 GiB more, which is within the spread of the default, and was not adopted. Sending a sender's payments to one verifier was not built,
because a gateway does not know the sender. In the profile, sender recovery is 54% of a producer's CPU, and no other part exceeds 6%, the sealer's steps apart (9%).

## Three builds on one machine

`bfc4cf5` alternated with the release `3f0ec94` on one idle 32-vCPU EPYC machine, and with the baseline `cac8b52` on a second. Each figure is one run of
`scripts/benchmark --duration 12s` with 2 million wallets. The fsync took 0.40 to 0.45 ms on the first, and the loopback round trip 0.02 ms; the second was not timed.
The generator was that of `bfc4cf5` for all builds, because the old one's lock formed a convoy. The old nodes have no `zanzibar_getPaymentProof`, so they got `--proofs 0`.
`bfc4cf5` also served the default proof reads, except at 3,000/s against the baseline. Every run passed its checks.

| Payments/s | Build | p50, ms | p99, ms | Cores, all nodes | Worst gap, s | Steal, core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | `3f0ec94` | | | 1.00, 1.03, 1.07 | | |
| | `bfc4cf5` | | | 0.75, 0.86, 0.76 | | |
| 3,000 | `3f0ec94` | 2.7, 2.7, 2.7 | 6.2, 5.6, 5.0 | 8.8, 8.6, 8.6 | 1.004 | 0, 0, 0 |
| | `bfc4cf5` | 2.9, 3.0, 2.9 | 5.1, 5.4, 4.8 | 6.7, 7.0, 6.6 | 1.001 | 0, 0, 0 |
| 60,000 | `3f0ec94` | 10.5, 8.0, 8.4 | 62, 46, 42 | 21.7, 20.9, 21.0 | 1.010 | 11, 3, 10 |
| | `bfc4cf5` | 12.3, 12.4, 12.3 | 26, 34, 25 | 10.5, 10.6, 10.5 | 1.003 | 0, 0, 0 |
| 150,000 | `3f0ec94` | miss, 1,339, 708 | miss | 25.5, 26.5, 26.7 | 1.150 | 20, 1, 3 |
| | `bfc4cf5` | 25, 18, 17 | 170, 156, 80 | 23.0, 21.0, 20.5 | 1.008 | 5, 0, 2 |
| 3,000 | `cac8b52` | 3.7, 3.6, 3.4 | 6.9, 6.2, 5.7 | 16.6, 16.3, 16.6 | 1.003 | 9, 7, 2 |
| | `bfc4cf5` | 3.1, 2.8, 2.8 | 5.7, 4.9, 4.7 | 7.2, 6.7, 6.7 | 1.002 | 1, 0, 0 |
| 100,000 | `cac8b52` | 116, 28, 19 | 677, 119, 80 | 24.4, 23.5, 24.2 | 1.106 | 14, 17, 1 |
| | `bfc4cf5` | 17, 15, 14 | 36, 72, 64 | 17.7, 15.3, 14.8 | 1.005 | 46, 0, 0 |

- At 60,000/s the nodes use 50% of the release's CPU, against a goal of 60%. By role, in the median: producers 10.9 to 5.1 cores, brokers 2.5 to 1.2, gateways 7.7 to 4.2.
- At 150,000/s the release confirmed 73,000, 115,000 and 120,000 payments/s, and `bfc4cf5` over 149,600 in every run.
- The costs: the median latency rose by 0.2 ms at 3,000/s and by 4 ms at 60,000/s. At 60,000/s the largest producer grew from 610 to 770 MiB, and the largest gateway from 510 to 630 MiB.
- The p99 ranges at 3,000/s overlap with the release's, so no gain is shown there.
- At 200,000/s the nodes left about a quarter of the machine idle, and the generator's scheduling lag had a p99 of 1.3 to 3.4 s. The limit was not traced.

The fault scenarios in the performance page ran on a shared machine. The first runs of `two-producers-lost` and `catch-up-herd` had their default outages of 120 and 90 s,
and an external timeout of 88 s terminated the devnet under the generator, so their checks failed. They were repeated with outages of 20 and 45 s.
