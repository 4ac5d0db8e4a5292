# Episodes at the peak

**Problem.** On one machine, 300,000 payments/s stayed within 100 ms for 10 s (p99 70, 54, 97 ms), but not for 60 s. The median is near 22 ms in both. A few episodes of 2 to 6 s make the difference.

All runs are on 32 EPYC vCPUs with AVX2, 2 million wallets and no ramp. The hosts differ from one group of runs to the next.

| Commit | Load | p99, ms | Steal, core-seconds | 872b478 between them, 150,000/s for 15 s |
| --- | --- | --- | --- | --- |
| 76d796a7 | 300,000/s, 60 s | 245, 169, 209 | 4, 3, 6 | miss, 165, 88 |
| 04a294d7 | The same | 220, 195, miss | 3, 5, 16 | |
| bdc5a83d | 270,000/s, 60 s | 1,467, 70, 468 | 89, 11, 9 | miss with a block gap of 1.87 s, 79, 85 |
| bdc5a83d | 270,000/s, uniform, 12 s | 38, 39, 38 | 0, 0, 0 | |

The manual's rows for 100,000/s, five producers and assets are of 04a294d7, and that for 3,000/s is of f58cdb13.
With 200 to 650 core-seconds of steal time, 280,000 to 340,000/s collapsed in all seven runs, and did not recover while the load lasted. In one, almost nothing was confirmed for 15 s.

## What coincides with an episode

A script recorded each second's p99, idle and system time, the disk's bytes, queue time and discards, and the nodes' log messages.

| Event | Evidence |
| --- | --- |
| **The disk stalls.** The 20 nodes write 600 MB/s to one virtual disk: about 60% entries, 30% history and 15% snapshots. | In two runs the queue time rose fivefold for 2 s, with idle cores, and the backlog took 4 to 5 s to drain. Both were within the first index merge, or just before it. |
| **The first index merge,** at 33 s on all producers at once | It writes 1.7 GB in all, and then discards as much. The second of the discards had a p99 of 98 ms in a run that was otherwise quiet. |
| **Memory that the virtual machine has never used.** The heaps grow by about 15 GB. | A new machine's first run had 9 to 12 cores of system time instead of 3. At 200,000/s its first three seconds had a p99 of 182, 284 and 151 ms. At 280,000/s it took 30 s to recover. |

## What failed

**A slower merge at the peak** (a13ffb42, reverted): three times the rate of new index items instead of twelve. Alternating runs of 45 s at 280,000/s:

| | p99, ms | Seconds above 100 ms after the 30th |
| --- | --- | --- |
| Before | miss (the machine's first run), 95, 41 | 5, 2, 0 |
| Slower | 210, 49, 128 | 4, 0, 4 |

The episodes moved from the merge's start to its end. The guess that its CPU time and bandwidth were the cause was therefore incomplete.

**Mapping the heaps at the start:** 1 GiB for each producer and 512 MiB for each gateway. On a new machine at 280,000/s the first four seconds had a p99 of 158, 153, 64 and 64 ms. The heaps then outgrew that memory,
the system time rose to 10 cores, and the p99 to 761 ms. Four other runs were lost to steal time, and one on used memory showed no gain. Mapping all of it would give an idle devnet 15 GB, so nothing was kept.

## What followed

[The heap's page](heap.md#a-step-to-300000-paymentss-on-unused-memory) has smaller heaps, which did not help, and a mapping that is large enough.

[Disk stalls](disk-stalls.md) has what was done about the snapshots, the merges and the discards.

## The figures of the manual

The manual's table for one machine is of 411fce53, but its row for 300,000/s with Zipf senders is of 06b4d030, and its faults are of 48c30616. Each group of runs had a new machine, whose vector extensions were not recorded; earlier ones had only AVX2.
The runs at 300,000/s alternated with 872b478 at 150,000/s for 20 s, whose p99 was a miss, 103 and 65 ms, with 378, 0 and 0 core-seconds of steal time. Those at 250,000/s alternated with the uniform ones.

No rate near the peak met 100 ms in all three runs. bcd831a3 had met it at 250,000/s (39, 65 and 51 ms), on another machine, and the two were not alternated. [Paced deletions](disk-stalls.md) took a quiet run at 300,000/s from 78 to 49 ms.

The brief's three failures also ran side by side on 10 to 12 Xeon cores each, at 48c30616 and full size. All met every target, with a worst gap of 1.008 s. The small payments of `poison-record` had a p99 of 60 ms.
