# Throughput on separate machines

The target is 250,000 payments/s with p99 within 100 ms, with 20 million wallets on machines of at most 8 cores. **It is not met.**
No run below has a p99 within 100 ms. Each is a single run, and the hosts' steal time differed between them, so no row isolates the gain of its change.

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

Both are in de14ae9. They were removed for lack of a comparison, and returned in the second series.

| Change | Observation |
| --- | --- |
| A loop that is over 25% busy leaves its writes to the links' goroutines. | `Outbox.Flush`, 15% of the leader's loop in run 3, is no longer among its main costs in run 4. It adds a wake-up per link and step. |
| `madvise(MADV_HUGEPAGE)` on 3 GiB of the Go heap's address range | From run 4 to run 5, the same ten gateways used 174 s of CPU instead of 202 s, and `decodeBatch` 21 s instead of 39 s. The sealers' loops did not gain (12.2 s against 11.7 s). Run 5 also reused memory that the machines had touched before, which may explain all of it. |

## Second series

Five verifiers, brokers of 3 cores and four generators; the rest as above. The hosts were quieter at first. Figures are p50 / p99 in ms of the first shard, ramp included. Each row adds to the one before.
Runs c to e sent nothing to one gateway with much steal time. Before run f, that machine, another gateway's and one producer's were replaced; the new producer was no better.

| Run | Change | Rate | Result |
| --- | --- | --- | --- |
| a | [Huge pages](heap.md) | 150,000/s | 48 / 231, with refusals at the end of a 4 s ramp |
| b | The same | 250,000/s | Collapse after a stall of 125 ms; median block 184,294 |
| c | Background flushes; a ramp of 12 s | 200,000/s | 48 / 141, no miss. The p99 of a second fell to 60 to 100 once the heaps had grown. |
| d | Pages mapped ahead | 250,000/s | 69 / miss: two episodes of refusals, of 4 and 6 s |
| e | Batches at most 5 ms apart, not 12; Submits 4, not 6 | 200,000/s | 35 / 134, no miss. The slow seconds were one producer's turns. |
| f | The same | 250,000/s | 48 / 572. One gateway's loop was 60% busy and lagged. |
| g | Answers encoded beside the gateway's loop; its slot index prefetched | 250,000/s | 65 / miss. That gateway's loop was 37% busy, but two others stayed 3 s behind. |
| h | A gateway closes a gap | 250,000/s | 46 / miss. The generators fell 3 s behind after a burst of refusals. |
| i | The generator's lock spins | 250,000/s | 46 / miss. It recovered from each burst, and most began in the slow producer's turns. |
| j | A leader's standing queue counts against its fitness | 250,000/s, 54 s | 58 / 178, no miss; the worst shard had 60 / 226 |
| k | The same | 150,000/s, 45 s | 39 / 155, no miss |
| q | 7cc8fc2, on a new set of machines | 250,000/s, 150 s | About 95 / 250 per second for 90 s, then a collapse to the end. One generator had not finished its checks at the run's timeout. |

At 250,000/s the leader's loop spent 1.8 µs per payment in `CutBatch`: execution and parking 0.6, `NewBatch` 0.5, prefetching 0.3, `GetChanges` 0.3. A typical gateway's loop was a third busy, mostly in cache misses.
No role used more than half of its machine. What is left is the tail: a hot sender's payments pass through every gateway and verifier, so each waits for the slowest machine of the moment.

### Three states that did not end

| State | Cause | Change |
| --- | --- | --- |
| A gateway 3 s behind with an idle loop | A fetch moves 1 MiB per round trip, which is slower than the stream. The entries after the gap were dropped at 32 MiB, or every 0.4 s. Each fetched result also changed the source, which opened another gap. | A rooted tree keeps 256 MiB, and a source that is ahead of the result stays. |
| All latencies rising together, with no refusal and idle cores | Taken for a queue in the cluster. The generator's scheduling lag showed otherwise, at 1.2 cores. Its `sync.Mutex` in starvation mode is the explanation that fits; no profile confirmed it. | The lock spins. The state did not recur. |
| Over half of the payments refused or held, for a minute (run q) | It began when two producers were unfit at once and several gateways were saving snapshots. On one machine, the same pattern came from [refusals that a batch hid](overload.md#senders-that-use-every-gateway). | One decision per batch. It did not recur in the third series. |

### Faults

One run holds each fault in turn. The leader gets SIGSTOP and later SIGKILL, which is as silent as a power loss but keeps its page cache. Seconds are those of the first shard.

| | 60,000/s, 556bf79 | 60,000/s | 60,000/s | 150,000/s, bfc4cf5 | 150,000/s |
| --- | --- | --- | --- | --- | --- |
| Leader stopped: p99 of that second, the next | 356, 55 | 317, 43 | 402, 66 | 507, 57 | 1,627 misses, 139 |
| It votes after 60 s away | 6.0 s | 12.5 s | 5.9 s | 28.6 s | 15.9 s |
| Starved producer: worst p99 from 2 s on | 65 | 135 | 67 | 1,084 misses, then 232 | Misses for 30 s |
| Flapping disk: the same | Not run | 142 | 155 | Not run | Hidden by the row above |
| Two return: finality | 7.7 s | 9.2 s | 12.7 s | 12.0 s | 16.1 s |

Columns without a commit are 7cc8fc2. The 28.6 s were a snapshot that a busy producer served at 58 MB/s, for a reason that was not found; a start now prefers the replay.
After two returned at 150,000/s, the generators' backlog was still causing misses when the runs ended, 13 and 4 s after finality resumed.
After a power loss of all nodes, the gateways were ready in 1.9 s, and in 3.4 s after a SIGKILL that followed a run at 150,000/s. The guests' page caches were dropped both times, but the hosts' were not.

## Third series

The code of 4ed0625, with brokers of 2 cores and generators of 5, on one chain. Idle round trips were 0.9 to 6.2 ms by node, and fsyncs 0.09 to 0.79 ms (once 6.1). Figures are in ms, merged over the shards, with a ramp of 8 s.
Steal time is in cores, summed over all 29 machines. From the second overload run on, one verifier lost 3 to 4 of its 8 cores.

| Flash sale, 35 s | Payments, p99 | Polls | Old lookups | The receiver's events | Failed polls, lookups | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000/s | 57, 58, 48 | 47, 49, 37 | 60, 66, 48 | 529, 564, 611 | None | 10, 11, 7 |
| 150,000/s | 76, 1,184, 654 | 61, 911, 876 | 91, 1,139, 945 | 3,248, 4,071, 5,878 | 2,207 and 16 in the third | 8, 8, 13 |
| 150,000/s without subscribers, later | 140, 100 | 200, 81 | Miss, 220 | | 2,349 and 6,723 in the first | 25, 20 |

- In the second run at 150,000/s, **three shards failed promise 1**, with gaps of 1.56 to 2.30 s. Their own scheduling lag reached 1.6 s. The fourth shard saw 1.008 s, and producer-0 recorded no gap above 1.2 s.
- Each shard subscribed to the busy receiver. Megabytes waited in the generators' sockets, so its lag is at least partly theirs.
- A lookup costs a producer about 0.4 ms, and lookups may use half a core of wall time. The producers lost up to 2.5 cores in the run whose lookups failed, which is the likely cause.

| 500,000/s for 3 s | Confirmed/s | Admitted, p99 | Refusals, p99 | The generators' lag, p99 | Steal |
| --- | --- | --- | --- | --- | --- |
| Four generators | 313,000 | 1,838 | 520 | 1,056 | 7 |
| Eight | 298,000, 317,000, 220,000 | 1,710, 2,107, 2,347 | 311, 480, 1,443 | 595, 6, 897 | 12, 10, 20 |

Single seconds confirmed up to 396,000 payments, and in the last two runs five to seven gateways fell up to 3 s behind the chain. The admission window does not see that delay, because it measures only the way to the leader.

At 250,000/s with `--batch 20` for 100 s, the p50 was 67 and the p99 275, with 74,144 misses in two episodes. With 32 busy loops on one producer at 150,000/s, three runs had no miss during the fault, and a worst second of 199, 242 and 243,
against 132, 200 and 205 before it. The second had 23,457 misses at the end of its ramp, when two leaders in a row stepped down as unfit.

## Not tried

- Refusing payments at a gateway whose view lags the leader. It would have to tell its own lag from that of a slow log.
- Parking without allocating an error, and formatting refusals lazily.
- Moving Merkle accumulation and `GetChanges` off the leader's loop.
- A fetch with a window instead of one result per round trip.

## The summary that the manual of 872b478 had

### Faults at peak

The worst of three runs at 60,000 payments/s and of two at 150,000/s, in one shard's per-second figures. Blocks stayed within 1.31 s of each other, and no check of a promise failed.

| Fault | 60,000/s | 150,000/s | Goal |
| --- | --- | --- | --- |
| The leader stops silently: p99 of that second, and of the next | 402 ms, 66 ms; no miss | Misses in one run; else 507 ms, 57 ms | 250 ms, 100 ms |
| 32 busy loops on one producer: p99 from 2 s on | 135 ms; no miss | 243 ms in three runs, against 205 before the fault; no miss | 100 ms |
| One producer's disk flaps to 20 operations a second: p99 from 2 s on | 155 ms in two runs; no miss | Not measured alone | 100 ms |
| A producer returns after 60 s: time until it votes | 12.5 s | 16 s, in one run | 8 s |
| Two producers return after 20 s: time until finality | 12.7 s | 16 s | 8 s |
| All nodes start: time until the gateways are ready, one run each | 1.9 s | 3.4 s | 10 s |

### Surges

| Case | Result | Goal |
| --- | --- | --- |
| 3 s at 500,000/s over a base of 125,000/s, four runs: confirmed while overloaded | 220,000 to 317,000/s | 225,000/s |
| The same: p99 of admitted payments, and of refusals | 1.7 to 2.3 s, and 0.3 to 1.4 s | 250 ms, 50 ms |
| The same: normal latency after the clients' backlog has gone | 0.2 to 4.0 s | 2 s |
| The workload of `flash-sale` at 60,000/s, worst of three: p99 of payments, polls and old lookups | 58, 49 and 66 ms; none refused | 100 ms; none refused |
| The same at 150,000/s | 76, 61 and 91 ms in one run. In two, generators stalled: up to 1.2 s, and 16 failed lookups. | The same |
| The same: p99 of the events of the receiver of 70% of the payments | 0.6 s at 60,000/s, and 5.9 s at 150,000/s; no subscriber dropped | 100 ms; none dropped |
