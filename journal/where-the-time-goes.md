# Where the time goes

**The question for separate machines.** One machine of 32 cores runs out of CPU near 150,000 payments/s, and cannot hold 20 ledgers of 100 million wallets. At full size, in which phase does a payment
spend its time, what do the machines do meanwhile, and what makes the slowest 1% slow?

This is the baseline, of 872b478, before any speed work.

## Method

- 100 million wallets, Zipf senders, WebSockets, TLS between nodes, fsync on. The genesis had 30 billion gas and 128 MiB per block, because the defaults end at 476,000 payments/s.
- 30 virtual machines (AMD EPYC), 167 vCPUs: 3 producers and 6 verifiers of 8, 12 gateways of 4, 5 brokers of 3, and 4 generators of 8. The least round trip was 2 ms, through tunnels on the nodes' own cores.
  An idle fdatasync took 0.14 to 0.16 ms, and 0.7 to 1.0 ms at the p99. **The hosts withheld up to 61% of a machine's CPU time,** differently in each minute.
- `experiments/phasetrace/872b478.patch` makes each node log when one payment in 1,024 passes each phase. `go run ./experiments/phasetrace` joins the logs. Each duration is read on one machine's clock, and "links and mailboxes" is what remains.
  The machines' shares come from `/proc/stat`, `/proc/diskstats` and the tunnel process's ticks, once a second.
- **Each load is one run,** on one chain, in the order of the rows. The slowest 1% are only 15 to 62 sampled payments, so their split is rough. Every run passed every check of the promises.

## How long it took, and the limit

| Offered/s | Confirmed/s | p50 at the client, ms | p99, ms | Within 100 ms | Worst block gap, s |
| --- | --- | --- | --- | --- | --- |
| 50,000, cold, 30 s | 49,909 | 44 | miss (4.3% refused) | 80% | 1.148 |
| 150,000, 40 s | 149,592 | 65 | 482 | 72% | 1.025 |
| 250,000 after a ramp of 10 s, 40 s in all | 200,363 of 221,748 | 459 | miss | 19% | 1.072 |
| **500,000, 20 s** | **181,832** | miss | miss | 0.2% | 1.094 |
| 50,000, warm, 30 s | 49,915 | 38 | 175 | 89% | 1.032 |

| Limit | Counted as | Value | Measured |
| --- | --- | --- | --- |
| Latency of any design here | Six hops of 1 ms (client, gateway, leader, broker and back), and one fsync | 6.2 ms | p50 38 ms at 50,000/s: 6 times the limit |
| Latency of this design | Nine hops, because of the verifier and the relay to the brokers, and two fsyncs | 9.4 ms | |
| Rate, by signatures | 48 verifier vCPUs at 70 µs | 690,000/s | 200,000/s, and no rate with a p99 of 100 ms |
| Rate, by the leader's loop | 1.9 µs of serial work per payment, measured on one machine | 520,000/s | |

## The phases of one payment

Milliseconds, as p50 / p90 / p99 / last, of the payments that were preconfirmed at their first call. The time from the p90 to the last is the long tail.

| Phase | 50,000/s, warm | 150,000/s | 500,000/s offered |
| --- | --- | --- | --- |
| Gateway, until it sends | 2.5 / 4.2 / 11 / 54 | 2.9 / 8.4 / 39 / 235 | 4.2 / 16 / 47 / 260 |
| Signature check, with its queue | 1.3 / 2.3 / 5.4 / 11 | 2.0 / 3.9 / 11 / 59 | 6.6 / 27 / 160 / 862 |
| Leader, until the batch is cut, with waits for a nonce | 4.0 / 14 / 36 / 121 | 9.1 / 31 / 142 / 305 | 55 / 186 / 2,242 / 4,357 |
| Commit: the leader's fsync and a follower's | 6.7 / 25 / 48 / 85 | 12 / 38 / 78 / 179 | 32 / 59 / 116 / 184 |
| The rest of the wait for three brokers | 2.8 / 7.0 / 19 / 42 | 3.0 / 10 / 36 / 106 | 8.6 / 36 / 72 / 126 |
| The certificate's fsync | 1.3 / 10 / 36 / 120 | 1.9 / 22 / 53 / 89 | 20 / 43 / 104 / 166 |
| Links and mailboxes, both ways | 9.7 / 29 / 66 / 149 | 14 / 46 / 130 / 869 | 43 / 120 / 1,103 / 4,283 |
| **All, at the gateway** | **31 / 89 / 163 / 226** | **52 / 155 / 354 / 1,123** | **208 / 436 / 3,168 / 5,025** |
| Sampled payments | 1,474 | 5,653 | 3,209 |

## What the machines did

Percent of all vCPU time during the load, as the mean of the role and its worst machine. Sending is the tunnel process; the nodes' own TLS and socket calls count as computing. The last two columns are not CPU time.

| Load | Role | Computing | Sending | Waiting for the disk | Withheld by the host | Idle | Disk busy | Serial loop busy: range of the means; busiest second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000/s, warm | Producers | 18 (19) | 3 | 1 | 20 (36) | 57 | 20 | 23 to 29; 49 |
| | Gateways | 21 (25) | 6 | 0 | 20 (52) | 52 | 0 | 11 to 32; 45 |
| | Verifiers | 11 (13) | 2 | 0 | 8 (17) | 79 | 0 | |
| | Brokers | 14 (16) | 5 | 1 | 18 (57) | 61 | 12 | 5 to 13; 25 |
| 150,000/s | Producers | 26 (27) | 4 | 1 | 13 (17) | 56 | 17 | 35 to 46; 87 |
| | Gateways | 28 (45) | 7 | 0 | 16 (55) | 49 | 0 | 18 to 60; 100 |
| | Verifiers | 21 (23) | 2 | 0 | 8 (14) | 69 | 0 | |
| | Brokers | 18 (22) | 7 | 1 | 11 (25) | 63 | 9 | 5 to 8; 14 |
| 500,000/s offered | Producers | 30 (34) | 4 | 1 | 9 (17) | 57 | 14 | 34 to 66; 95 |
| | Gateways | 47 (61) | 7 | 0 | 11 (28) | 34 | 0 | 42 to 99; 100 |
| | Verifiers | 39 (45) | 2 | 0 | 9 (21) | 50 | 0 | |
| | Brokers | 16 (23) | 7 | 1 | 20 (48) | 56 | 10 | 3 to 10; 19 |

A producer held 14 to 16 GiB, and a gateway 7 to 9 GiB. The busiest machine sent 205 MB/s. The generators computed for at most 42% of their time, but were up to 5 s behind their schedule at 500,000/s.

## Why the last ones were last

| Load | The slowest 1% spent most in | Who had them |
| --- | --- | --- |
| 50,000/s, cold | The leader's queue: 1,137 of 1,726 ms | One leader had all. Its loop was never over 73% busy, so the likely cause is a wait for a refused nonce. The trace does not separate the two. |
| 50,000/s, warm | Links and mailboxes 69 ms, the leader's queue 42, the commit 36, the certificate 27, of 182 | **Slower machines.** The gateway that lost 52% of its CPU time had 8% of the payments and 40% of the slowest. The leader that lost least (9%) had 40% of the payments and none of the slowest. |
| 150,000/s | Links and mailboxes 214 ms, the leader's queue 117, of 458 | **Slower machines.** The two gateways that lost 55% and 42% had 8% of the payments and 50% of the slowest. |
| 500,000/s offered | The leader's queue 2,546 ms, links and mailboxes 1,401, of 4,065 | **More work and waiting for others.** Clients sent 26 million resends for 10 million payments, and two gateways' loops were over 95% busy. |

## What to change

The machines mostly waited: no role computed for half of its time, even in the collapse. So the coordination comes before the cost of a payment.

1. **The leader's loop is on a payment's path four times:** to cut the batch, for the commit, for the brokers' acks and for the certificate's write. That write costs 0.15 ms on an idle disk, and its phase took 20 ms at full load, with the disk 14% busy.
   The reading that fits is that each crossing waits for a long step; the trace did not time the write itself. Acks and certificates should not share a loop with execution.
2. **A gateway has one loop,** which was full while a third of the gateways' CPU time was idle. Every gateway also executes the whole chain, so a machine that loses its CPU falls behind for all of its wallets.
3. **One slow machine sets the p99.** Each hop is a wake-up that the host can delay, and this design has nine. Fewer hops, and moving work off a slow node, matter more here than cheaper signatures.
4. **Refusals feed themselves.** The goodput at 500,000/s was below that at 250,000/s.

**Wrong guess.** The signatures are the largest cost on one machine, so they were expected to be the first queue here. They were the shortest phase at the two lower loads, and the verifiers were half idle in the collapse.

## After the redesign

**The question.** The new hot path has run only on one machine, which is out of CPU time at 300,000 payments/s. With 100 million wallets on separate machines, which role or phase ends the way to 500,000/s, and does the answer need a change of the protocol, which is cheap only until the formats freeze?
Light gateways have never run at that size either.

### Method

7ffedd00 with `experiments/phasetrace/7ffedd00.patch`, 100 million wallets, and a retention of 40 blocks. 28 virtual machines (AMD EPYC with AVX-512), 163 vCPUs: 3 producers, 3 gateways with a ledger, 4 verifiers and 4 generators of 8,
9 light gateways of 4, and 5 brokers of 3. The least round trip was 3 ms. **The hosts withheld up to 67% of a producer's CPU time.** Each load is one run of 20 to 24 s, in this order on one chain. The last two used only the light gateways.

| Offered/s | Confirmed/s | p50, ms | p99, ms | Light gateway, GiB | Producer, GiB |
| --- | --- | --- | --- | --- | --- |
| 150,000, cold | 149,287 | 30 to 38 | 190 to 200 | under 0.5 | 8 |
| 300,000 | 299,494 | 54 to 66 | 273 to 314 | under 0.5 | 9 |
| 500,000 | 168,817 | miss | miss | 1 | 9 |
| 400,000 after a ramp of 6 s | 269,333 of 354,973 | 579 to 661 | miss | 1 | 9 |

The ranges are those of the four generators. 872b478 had confirmed at most 200,000/s.

| Phase, ms: p50 / p90 / p99 | 150,000/s | 300,000/s | 500,000/s offered |
| --- | --- | --- | --- |
| Gateway, until it sends | 2.3 / 4.1 / 6.9 | 2.5 / 4.3 / 11 | 134 / 303 / 497 |
| Signature check, with its queue | 0.6 / 0.9 / 1.4 | 0.9 / 1.9 / 8.0 | 1.2 / 3.5 / 25 |
| Leader, until the batch is cut | 4.0 / 12 / 85 | 8.4 / 21 / 51 | 186 / 693 / 2,579 |
| Commit | 7.3 / 16 / 50 | 14 / 29 / 151 | 21 / 53 / 90 |
| The rest of the wait for three brokers | 2.8 / 7.6 / 30 | 4.4 / 18 / 63 | 6.6 / 24 / 67 |
| The certificate's fsync | 1.1 / 4.4 / 20 | 0.9 / 6.3 / 15 | 8.7 / 35 / 69 |
| Links and mailboxes | 6.5 / 17 / 59 | 9.8 / 31 / 177 | 30 / 293 / 1,372 |
| **All, at the gateway** | **26 / 57 / 183** | **49 / 112 / 244** | **468 / 1,201 / 3,700** |

### What it showed

No finding needed a change of the protocol.

1. **The sealer's loop is the ceiling.** With 100 million accounts it takes about 1.4 µs for a payment, of which 40% are cache misses. Verifiers were 20% busy, and brokers 18%.
2. **A backlog made itself worse.** 400,000/s held for three seconds, until a stall. The hottest sender has a tenth of the payments, so they were parked behind its gap. The parking table's work grew with its size, and took over half of the leader's loop.
   The gateways' loops were full of timer scans that grew the same way. Half of the producers' CPU time was idle meanwhile.
3. **The rule for fitness compared a loaded leader with idle followers,** and declared all three unfit within 1.2 s. Once an overloaded leader went solo and sealed a void mark, with every node up.
4. The tail at the two lower loads follows the hosts: at 300,000/s one gateway had a tenth of the payments and half of the slowest 1%.

**Wrong guess.** The relay of the log was suspected of waiting for its gateway's loop. It has none.

## With the parking table in trees

**The question.** The parking table, the gateways' shedding, the rule for fitness and the loop's cache misses have been changed. One machine cannot offer 500,000/s. Is that rate now sustained with 100 million wallets, and does a stall end by itself?

1b5d07a6 on machines of the same sizes, with a least round trip of 2 ms. **The hosts withheld up to 64% of a machine's CPU time, and at least 28% of some gateway's in every run,** so no latency here says much. Each load is one run of 16 to 20 s.

| Build | Offered/s | Senders | Confirmed/s | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| With the phase trace | 300,000, cold | Zipf | 242,953 | 760 to 900 | miss |
| With the phase trace | 500,000 | Uniform, 4 million | 427,645 | 297 to 305 | miss |
| Plain | 500,000 | Uniform, 4 million | 457,403 | 283 to 293 | miss |
| Plain | 400,000 | Zipf | 344,185 | 1,600 to 2,100 | miss |

A run at 500,000/s with Zipf senders is left out, because one generator was too slow to sign its payments. After a stop of all nodes, the producers and the gateways with a ledger were ready in 9 to 11 s, from a snapshot and its deltas.

- The parking table is now 15% of the leader's loop in an overload, not half, and no run sealed a void mark. An overload still does not end while its load lasts.
- **A mistake of the method:** the trace decoded every batch on the leader's loop, which the leader itself had stopped doing. That was a third of the loop's time, and showed only in the profile.
- Both loops of two or three producers paused together, for 100 to 360 ms, in the first seconds of several loads. It was no pause of the collector. Their heaps grew by 200 to 400 MB a second just then, so first accesses to memory are the suspect.
