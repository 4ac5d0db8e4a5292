# Throughput on separate machines

The target is 250,000 payments/s with p99 within 100 ms, with 20 million wallets on machines of at most 8 cores. **It is not met.**
No run below has a p99 within 100 ms. Each is a single run of under a minute, so none shows a sustained rate.

## Setting

Each node had its own virtual machine (AMD EPYC, at most 8 cores), as did each of six load generators. The least round trip was 2 ms, through
tunnels that use the machines' own cores. An fsync nominally takes under 1 ms; it was not measured. The hosts were shared: under load,
a machine lost 0 to 3.6 cores to steal time, which changed from minute to minute and grew with the number of wake-ups. The first touch of
a page of memory cost about 5 µs. Producers ran on the machines that were fastest in a short CPU test.

## Runs

Runs 4 to 6 used `--ramp-up 10s`, so their mean offered rate is below the peak rate. Their payments during the ramp count.

| Run | Build | Verifiers | Peak rate | Result |
| --- | --- | --- | --- | --- |
| 1 | 0af0a44 | 4 | 150,000/s | p99 4 s, or collapse. 2.1 to 3.7 cores per producer. |
| 2 | c6ed363, which groups Submits at 2.5 ms and keeps checks on the verifiers | 4 | 150,000/s | The first 13 s miss. Then p50 60 ms, p99 130 ms. 1.3 cores per producer. |
| 3 | c6ed363 | 4 | 250,000/s | 188,000/s served. The verifiers are saturated, and the leader's loop is 86% busy. |
| 4 | With batches spaced up to 12 ms, Submits by 6 ms, and background flushes | 10 | 250,000/s, 36 s | 218,698/s offered, 187,079/s confirmed. p50 1.6 s, 20% within 100 ms, 27% misses. Median block 220,211 payments. |
| 5 | As 4, with huge pages for the heap; 10 gateways | 7 | 250,000/s, 36 s | 218,756/s offered, 214,774/s confirmed. p50 267 ms, 26% within 100 ms, 24% misses. Median block 223,478. |
| 6 | As 5 | 7 | 150,000/s, 30 s | 127,498/s offered, 127,254/s confirmed. p50 61 ms, 84% within 100 ms, 3.1% misses. |

A payment that is refused and confirmed after a resend counts as confirmed, and as a miss. No check of the five promises failed in runs 4 to 6.

Before run 5 all nodes were killed and started again, and were ready within 4.1 s with a warm page cache. Two gateways exited because their metrics port was
still in use, probably by the killed process. The generators kept those addresses, and every second of runs 5 and 6 has misses, so those runs say nothing about the p99.
The three verifiers with the most steal time were left out on purpose.

## Roofline per role

CPU per payment is from run 2. Memory is the peak resident size in any of runs 2 to 6. Traffic is the greatest 12 s mean sent by one machine in runs 4 and 5.
The limits are computed, for cores without steal time, and leave out the tunnels' CPU.

| Role | CPU per payment | Limit on 8 cores | Serial part | Its limit | Memory | Traffic |
| --- | --- | --- | --- | --- | --- | --- |
| Producer | 8.7 µs each | 900,000/s | The leader's loop: 4 µs in run 3. `CutBatch` alone: 2.4 µs in run 4. | 250,000 to 400,000/s | 4.2 GiB | 183 MB/s |
| Gateway | 5.9 µs each | 1,300,000/s | The loop: 1.9 µs in run 4 | 500,000/s | 3.5 GiB | 106 MB/s |
| Broker | 2.3 µs each | 3,400,000/s | Not measured | | 0.32 GiB | 116 MB/s |
| Verifier | 71 µs on one of them | 110,000/s each | Not measured | | 0.30 GiB | 8 MB/s |

The figures of run 4 assume the median block's rate during the profile.

## Bottlenecks

- **A step from idle.** In run 2 the sealer's steps took 50 to 120 ms while the heap grew, because the collector's headroom rises slowly. The admission window then refused
  payments, and the resends sustained the overload. Leaders also stepped down as unfit only because they led. This is not fixed; `--ramp-up` only avoids the step.
- **The leader's loop.** Its 10.3 s in run 3 were: execution 3.1 (`Apply` 1.2, parking of reordered hot senders 1.3, refusals of duplicates 1.1, which overlap),
  `Outbox.Flush` 1.6, `NewBatch` 1.1, `GetChanges` 0.85, `HandleMessage` 0.85, prefetching 0.8.
- **Gateways that lose their cores.** In run 4 the gateways logged 338 steps over 50 ms, and the producers 13. The gateways' loops used only 42% of a core on average.
  The four gateways with over 2 cores of steal time had 34 to 56 slow steps each, and the one with none had 8. Producers dropped a log gateway 65 times, and gateways
  resent a route's payments 236 times.

The guess that enough verifiers and a lighter leader's loop would reach 250,000/s was wrong: run 4 had both, and confirmed no more than run 3.

## Tried and removed

Both are in the commit "Try background flushes for busy loops, and huge pages for the heap". Neither was compared alone in alternating runs, so neither stays.

| Change | Observation |
| --- | --- |
| A loop that is over 25% busy leaves its writes to the links' goroutines. | `Outbox.Flush`, 15% of the leader's loop in run 3, is no longer among its main costs in run 4. It adds a wake-up per link and step. |
| `madvise(MADV_HUGEPAGE)` on 3 GiB of the Go heap's address range | From run 4 to run 5, the same ten gateways used 174 s of CPU instead of 202 s, and `decodeBatch` 21 s instead of 39 s. The sealers' loops did not gain (12.2 s against 11.7 s). Run 5 also reused memory that the machines had touched before, which may explain all of it. |

## Not tried

- Raising the collector's headroom at once.
- Parking without allocating an error, and formatting refusals lazily.
- Moving Merkle accumulation (0.8 s of `CutBatch`'s 6.2 s) and `GetChanges` (1.1 s) off the leader's loop.
- Moving the encoding of answers (17% of a gateway's loop) off that loop, and prefetching for `FindSlot` (13%).

