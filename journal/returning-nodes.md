# Nodes that return under load

## Problem

The targets: a leader that stops silently at 80% of the capacity costs 250 ms and no miss. It returns after 60 s, votes within 5 s, and does not raise
the others' p99. Neither had been measured at a high rate. On [separate machines](national-scale.md), payments were refused for 6 s after a site returned.

The first guess was that downloads at full speed take the links of the leader and of its quorum. Those logs end one second after the return, so they
neither confirm nor refute it. The same run had a similar episode 17 s earlier, with no return, while the producers saved deltas.

## What the logs show

- A returning producer answers probes at once, names the leader, and reports the newest final block that it has *heard of*. So it looked like any follower.
- All five gateways that left their broker in that second subscribed to one of the two producers that were 38 blocks behind, and so got no stream.
- Its route answered between its long steps, and then failed again. Such a route is a last resort, which is used just when the others are slow.
- A returning broker got its subscribers back after two probes, whatever its tip.

## Change

A gateway counts a producer as catching up from 2 s of silence until its report has a quorum batch of a current block. Meanwhile it comes after the leader as a
source of entries, and its route gets no probes. A broker that is over a block behind a healthy one is no source. No message changes.
On an idle chain the producer keeps that rank until the next payment, which costs nothing.

In `TestGatewaysStayCurrentWhileAProducerCatchesUp`, a gateway lacked a committed entry for up to 15 ms, and now for 0 ms. The simulator's steps take no time, so
that is only the delay of a fetch. A real producer's steps took up to 101 ms. The rule for brokers has only a unit test.

## Measurements

One idle machine with 32 vCPUs (AMD EPYC, AVX2), loopback, the default devnet and `ZANZIBAR_PEAK_RATE=200000`. The fsync was not timed. Each column is **one run** of
`zanzibar bench --scenario leader-returns --rate 200000 --ramp-up 2s`, in this order. "After" also has the rejected change below. No payment was refused or voided.

| | Before | After | Before | After |
| --- | --- | --- | --- | --- |
| Data of all nodes, and outage | One disk, 60 s | One disk, 60 s | tmpfs, 30 s | tmpfs, 30 s |
| p99 of the second after the stop, ms | 360 | 255 | 248 | 255 |
| p99 of a typical second of the outage, ms | 30 | 27 | 23 | 25 |
| Ready after the return, s | 13.4 | **28** | 3.1 | 3.5 |
| p99 from the return on, ms | 144 | 130 | 62 | 50 |
| p99 of its worst second, ms | 401 | 208 | 77 | 58 |
| Failures of its route during the catch-up | Throughout | None | 12 or more | None |
| Steal time, core-seconds | 65 | 7 | 1 | 17 |

- **The stop costs about 255 ms, just over its target. The return misses both of its targets.** The change does not repair that, and these runs are too few to show a gain in latency.
- Even on tmpfs a producer takes 100 ms per block of 200,000 payments, so 60 blocks need over 6 s. A resumed process uses the live path, and not the [replay](restart.md) of a start.
- It also writes each block twice, to its entry store and to its archive, and saves snapshots meanwhile. The shared disk went from 300 to about 600 MB/s, and the
  idle cores from 12 to between 4 and 9. So on one machine the others' p99 mostly measures shared hardware.
- The run of 28 s failed the scenario's wait of 20 s. It had 2 to 4 cores of I/O wait, and the run of 13.4 s had none. A slower disk is the likely cause, but the change was not ruled out.

With the log down, 3,000 payments/s and all nodes on three busy cores, a return made 104, 56 and 0 reads miss before, and 0, 0 and 148 after. That shows only the noise.

## Not kept, and not built

| Option | Verdict |
| --- | --- |
| Reopen a range download at the next block when its source starts to lead | Built, and removed in the next commits ("Move a block download off a source that starts to lead"). A download picks a follower once and stays through its turns. Loopback showed no gain, so it needs separate machines. |
| Pace the source by its own latency | Not built. The catch-up is too slow already, and no run showed the source as the limit. |
| Skip the entry store for downloaded final blocks, or replay them as a start does | The likely way to 5 s. Not built: both change when a vote may count a block as durable. |
