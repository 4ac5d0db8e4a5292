# Batch pacing

## Problem

At 3,000 payments/s the leader cut 1,344 batches a second, of about two payments each. A batch costs one entry
signature, five ack signatures, their verification, eight fsyncs and several dozen socket writes, whatever its size. The profile of all
nodes: socket writes 20%, Go scheduler 12%, Ed25519 verification 11%, disk writes 9%, `wire.Decode` 6%.

The old rule waited up to 10 ms while two batches were uncommitted or three lacked their acks. A fast cluster never reaches those counts, so it paid the most.

## Options

Single runs of 6 s at 3,000/s, 200,000 wallets, 32 vCPUs. The rows with a spacing include the ack filter below.

| Least spacing | Cores | p50 / p99, ms |
| --- | --- | --- |
| None (the old rule) | 9.27 | 2.62 / 6.53 |
| 1 ms | 7.29 | 2.92 / 5.39 |
| 1.5 ms | 6.20 | 3.27 / 6.67 |
| 2 ms | 5.65 | 3.55 / 6.08 |

Spacing alone cannot give both 4.3 cores and a p99 of 5 ms: each further millisecond is added to the slowest payments.

## Decision

The spacing is the greatest of a constant, a term that grows with the chain's rate, and the time that recent appends have spent in queues. The queueing time is the
mean ack latency less the least recent one, so distance and slow disks do not count. A payment that reaches an idle leader waits for nothing, and a seal never waits.

Three changes came with it, and none was measured alone:

- The relay passes on acks only when they complete a majority, so the leader wakes once per batch and verifies three signatures.
- Entries of 64 KiB or more alternate between the active gateways, because a relay sends each byte five times.
- A heartbeat that is nearly due shares its write with the next batch.

## A wrong guess

The queueing term was expected to make 3,000/s fit on two cores. Batches fell to 90 a second, but only 2,428/s were confirmed, with a p50 of 822 ms.

Later single runs of 10 s on two cores at 3,000/s, none of which was kept. Every variant still used 1.8 cores, and the profile was flat.

| Variant | p50 / p99, ms |
| --- | --- |
| Unchanged | 1,348 / miss |
| Four times the queueing term | 465 / miss |
| Signature workers at normal priority, which would let a flood delay seals | 110 / 1,660 |
| The same, with Submits 15 ms apart | 119 / 1,242 |
| Normal priority and four times the queueing term | 111 / 1,192 |
| Normal priority and a fixed spacing of 25 ms | 89 / 579 |
| The same with `GOMAXPROCS=1` | 83 / 915 |

So on two cores the cost that remains is not that of the batches. The idle cluster takes 0.63 of those cores.

## All speed changes together

Three alternating runs of 12 s on 32 vCPUs, with 0 to 43 core-seconds of steal time. By 1812148 the rate term was 200 ns per payment per second, up to 12 ms, and Submits were 6 ms apart.

| Payments/s | Cores, 3f0ec94 | Cores, 1812148 | p50 / p99 in ms, 3f0ec94 | p50 / p99 in ms, 1812148 |
| --- | --- | --- | --- | --- |
| 3,000 | 9.2, 9.1, 8.5 | 7.3, 6.7, 6.3 | 2.9 / 6.1, 2.9 / 5.5, 2.5 / 4.6 | 3.1 / 5.5, 2.8 / 5.3, 2.7 / 4.5 |
| 60,000 | 20.8, 21.0, 20.9 | 10.9, 9.8, 9.6 | 16 / 104, 9 / 47, 7 / 20 | 22 / 69, 20 / 37, 19 / 39 |
| 120,000 | 26.2, 25.9, 25.7 | 19.1, 17.1, 16.6 | 251 / miss, 65 / 240, 37 / 144 | 28 / 112, 25 / 82, 25 / 91 |

## 4 ms at the load of the requirements

The targets are 3 cores at a p99 of 10 ms, a p99 of 100 ms on 2 cores, and 0.2 cores when idle. Three runs of 6 s at 3,000/s on 32 EPYC vCPUs, with 200,000 wallets, before the vector recovery. Cores include 0.2 to 0.6 of the generator.

| Spacing of batches; of broadcasts | Cores | p99, ms |
| --- | --- | --- |
| 1 ms; 4 ms (earlier runs) | about 7.6 | 6.4 to 7.1 |
| 3 ms; 9 ms | 6.6, 5.4, 5.4 | 15.5, 7.5, 7.3 |
| **4 ms; 12 ms** | 5.2, 4.9, 5.0 | 9.0, 8.1, 9.2 |
| The same, confined to 3 cores | 2.6, 2.7, 2.7 | 164, 208, 216 |
| The same, with `GOMAXPROCS=1` | 2.7, 2.5, 2.6 | miss, 129, 120 |
| Confined to 2 cores | 1.9 | miss |
| The same, with three times the queueing term and broadcasts 25 ms apart | 1.9 | miss |

**All three targets are missed.** The guess was that the batches were most of the cost. They are about 5 ms each, and 3 cores remain without them: 0.9 for probes and heartbeats, and about 700 µs for each payment.
At this rate a gateway has one payment per batch, so each payment wakes six threads by itself: for the call, the Submit, the step, the entry, the heartbeat and the answer.

An idle devnet receives 4,730 messages a second: 2,200 for the gateways' probes, 1,140 for the producers' reads of the log, 990 for heartbeats and 290 for statuses. Every period is already within a factor of about three of the
250 ms that its proof lasts, so a quarter of the messages would leave no slack. What is left to try: gateways that space their Submits by the leader's spacing when CPU time is short, views of the log without the heartbeats that the reader has, and no probes from a gateway without clients.

## Fewer threads

The guess was that waking a second thread for each message is what makes 32 cores cost twice as much as 3. Three runs of 4 s at 3,000/s on 32 EPYC vCPUs, with 100,000 wallets and at most 2 core-seconds of steal time. The generator has cores of its own.

| Nodes | Cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Default | 5.8, 5.5, 5.2 | 6.5, 6.0, 5.7 | 10.7, not recorded, 8.8 |
| `GOMAXPROCS=2` | 5.3, 5.4, 4.9 | 6.0, 5.9, 5.6 | 8.6 in the last run |
| `GOMAXPROCS=1` | 4.7, 4.6, 4.3 | 6.3, 6.1, 5.6 | 10.3, not recorded, 8.8 |
| On 3 cores | 2.7, 2.7, 2.6 | 24, 20, 13 | 84, 82, 40 |
| On 2 cores | 1.9, 1.8, 1.8 | 67, 33, 31 | 276, 128, 87 |

One thread saves 18%, so a thread count that follows the load was not built. The cost is that of a message between two idle processes of a virtual machine: about 115 µs on a busy core, and 200 µs where the core must be woken.
On 2 cores the nodes send 14,700 messages a second, of which a quarter are probes and their answers. No function has over 8% of the profile. Three cores at 10 ms would need half of today's messages, so fewer nodes on a batch's path.
