# Light load on two and three cores

## Problem

With the default 20 nodes, 3,000 payments/s should have a p99 of 100 ms on 2 cores and of 10 ms on 3, and an idle devnet should use 0.2 cores.
**All three targets are still missed.** The two changes below about halve the p99 on 2 cores, but **are not applied**: [two simulator tests fail with them](#why-they-are-not-applied).
They are the patches in `experiments/lightload`, with their unit tests.

## Where the time goes

The nodes on 2 Xeon vCPUs, beside other work, with the generator on other cores.

| Role | Idle: cores, context switches per second | At 3,000/s |
| --- | --- | --- |
| 3 producers | 0.18, 3,800 | 0.81, 16,700 |
| 5 brokers | 0.14, 2,400 | 0.36, 11,400 |
| 12 gateways | 0.23, 6,900 | 0.65, 10,200 |

| Share of the profile, with callees | Idle | At 3,000/s |
| --- | --- | --- |
| System calls | 27% | 22% |
| Go scheduler; its monitor thread | 23%; 3% | 9%; 5% |
| Ed25519 verification | 8% | 6% |
| `wire.Decode` | 8% | 9% |
| Sender recovery | 0 | 7% |
| Keepalives and other work of the links' writers | 3% | 1% |
| Tickers of the reader API, the lookup guard, the monitor and the heap | under 2% | under 2% |

The profile is flat, as [before](probe-periods.md), and no timer is worth removing. It hid the cause of the tail, which the latency of each second showed:
most seconds had a p99 of 50 to 90 ms, and two in every ten had 200 to 600 ms.

## Surveys in groups

Those were the surveys for a nearer gateway. The three producers start together, so they surveyed together: 10 unused gateways, three or four reads
each and five brokers are over 450 signed views in 200 ms. The round trips rose past 250 ms, breakers opened, and the search for
a replacement prolonged the episode. The start of a load lengthens the round trip, which starts a survey too.
In one pair of 14 s runs, the p99 was 284 ms with surveys and 70 ms without.

Within one site, `survey-groups.patch` reads the gateways in 8 groups, 200 ms apart. It sends as many reads, and finds a particular nearer gateway up to 1.4 s later.
Surveys between distant sites and the search after a breaker opens are unchanged.

## Twice the queueing delay

`small-batch-spacing.patch` spaces the batches by twice the queueing delay, up to the time in which 100 payments arrive. From 25,000 payments/s that time is within the 4 ms of the rate's term, so nothing changes.

## Measurements

Each change alone: three runs of 12 s on 2 Xeon vCPUs beside other work, 30,000 wallets, loopback. The first two rows alternated on one pair of cores, and the last two on another.

| Build | Cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 9ce01daa | 1.81, 1.78, 1.85 | 26, 28, 29 | 75, 300, 246 |
| Surveys in groups | 1.81, 1.77, 1.85 | 32, 29, 34 | 91, 88, 106 |
| Twice the queueing delay | 1.69, 1.71, 1.70 | 22, 24, 23 | 191, 287, 215 |
| Both | 1.74, 1.77, 1.73 | 26, 24, 27 | 127, 68, 83 |

Both changes: three alternating runs of 22 s on 32 EPYC vCPUs, 100,000 wallets, six devnets at once on separate cores and one disk. The fsync cost was not measured.
The first three runs had 250 to 430 core-seconds of steal time, and are in parentheses. The others had under 1. Cells are p50 / p99 in ms.

| Cores of the nodes | 9ce01daa | Both changes |
| --- | --- | --- |
| 2 | (13,935 / miss), (364 / miss), 48 / 272 | (6,451 / miss), 33 / 209, 40 / 122 |
| 2, a second devnet | (11,452 / miss), (760 / miss), 42 / 244 | (5,431 / miss), 31 / 124, 39 / 131 |
| 3 | (423 / miss), (92 / 791), 23 / 74 | (224 / miss), 17 / 49, 18 / 48 |
| 10 | (72 / 322), (27 / 122), 6.0 / 10.1 | (60 / 201), 6.0 / 9.7, 6.0 / 10.0 |
| 2, timer slack of 0.5 ms | (16,826 / miss), (626 / miss), 32 / 276 | (1,924 / miss), 30 / 117, 28 / 110 |
| 3, timer slack of 0.5 ms | (667 / miss), (107 / 849), 17 / 108 | (201 / 830), 13 / 37, 14 / 38 |

Without steal time, an idle devnet used 0.50 to 0.59 cores when confined to 2 or 3, and 0.62 to 0.71 on 10, with either build.

## Why they are not applied

Both change the timing of every simulated run. With both, all tests of the simulator ran, except the end of `FuzzGatewayMessages`, and two failed.
Each needs a reviewed change of the test and then a new full run, for which no time was left.

| Test | Failure | Finding |
| --- | --- | --- |
| `FuzzNoMessageTripsAnAssertion`, seed 10, also with the first patch alone | Its setup waits for 5 s and records no payment. | It records only what the other gateways relay, so probably the forger's own gateway carries all appends. That hit 1 of 100 seeds with the patches, and none without. |
| `TestSurvivorWaitsForALogThatIsDelivering`, 100 ms, only with both | No view has a new block for 1.55 s. | **The test passes only by its seed.** Of the seeds 0 to 23, 9ce01daa fails 0, 13 and 21, and the patched build 3, 5 and 18. In seed 0 a final block replaces the survivor's solo block after 7 ms. That is the documented limit [promise-11](bugs/promise-11-greatest-height.md), and without the patches all 24 pass with its exemption, `allowsWithdrawnBlocks`. |

## Other variants

Runs of 6 s on 2 Xeon vCPUs, before the surveys were found. Whether a survey fell into a run decided its p99, so only the other columns compare.

| Variant | Idle cores | Cores | Context switches per second | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Unchanged, four runs | 0.54 to 0.61 | 1.80 to 1.86 | 39,000 to 45,000 | 29 to 35 / 92 to 280 |
| Timer slack of 1 ms | 0.58 | 1.85 | 26,000 | 32 / 96 |
| `SCHED_BATCH` | 0.56 | 1.81 | 33,000 | 32 / 90 |
| All nodes at niceness 0 | 0.57 | 1.91 | 46,000 | 33 / 90 |
| Those three together | 0.52 | 1.84 | 27,000 | 25 / 83 |
| `GOMAXPROCS=1` | 0.53 | 1.83 | 36,000 | 28 / 102 |
| Batches at least 12 ms apart, which would slow larger machines | 0.54 | 1.80 | 46,000 | 21 / 62 |
| Four times the queueing delay | 0.56 | 1.63 | 41,000 | 27 / 168 |
| Three times, and broadcasts up to 25 ms apart | 0.53 | 1.69 | 40,000 | 27 / 77 |

Timer slack (`PR_SET_TIMERSLACK`, which the nodes inherit from the devnet) is the one to try next: it removes a quarter of the context switches, probably the 20 µs sleeps of Go's monitor thread.
It lacks three alternating runs without steal time, and it delays every timer. The idle target and 10 ms on 3 cores still need fewer messages.
