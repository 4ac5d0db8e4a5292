# Disk stalls at the peak

**Problem.** At 300,000 payments/s on one machine, [episodes](episodes-at-the-peak.md) of high latency came with stalls of the one disk that all nodes share.

The machines are 32-vCPU EPYC VMs. The disk is virtio with one queue, and ext4 with `discard` and no journal. A durable write of 4 KiB has a median of 0.7 to 0.9 ms under this load.

## Who writes

Bytes per payment over all nodes. The totals are from `/proc/PID/io` and the disk's counters, in three runs each. The parts of the producers' total are calculated from file sizes and counts.

| Writer | Before | After | Can it shrink? |
| --- | --- | --- | --- |
| Five brokers' entries | 772 to 780 | 774 to 781 | Only with another format. A record is padded to a page. |
| Three producers | 1,563 to 1,656 | 1,343 to 1,387 | |
| – entries, blocks and index | 470, 414 and 144 | the same | Only with another format |
| – the first merge | 125 | the same | Only with slower lookups |
| – snapshots | 320 to 400 | 80 to 90 | |
| Twelve gateways | 0 | 0 | |
| **The disk** | 2,279 to 2,370 | 2,058 to 2,080 | |

The scrubs also read 400 to 535 bytes per payment.

## What stalls a durable write

Eight writers each overwrite and sync 100 KB every 5 ms, beside one task on a file of 400 MiB. Three alternating runs, on a disk that other work used:

| Task | Their longest write, ms |
| --- | --- |
| None | 10, 9, 9 |
| Write at 250 MiB/s through the page cache | 9, 8, 16 |
| The same, dropping each chunk from the cache | 12, 8, 8 |
| Write directly: a new file; after `fallocate`; over an old file | 19, 9, 9; 10, 10, 8; 11, 11, 10 |
| **Unlink it** | **56, 92, 90** (59, 98, 73 if it is cached) |
| Truncate it by 4 MiB every 10 ms | 12, 11, 9 |
| Truncate it by 1 MiB every 2 ms | 12, 12, 37 |

So the writes were paced well enough, and the deletions were not: a discard holds the whole disk for about 0.2 ms per MB.

## Changes

Only the deletion and the spares were timed alone, the spares in one run. Each change has a counter that only it moves, in the runs below.

| Change | Its own effect |
| --- | --- |
| **`diskio.RemoveGradually`** unlinks a file, and truncates it in the background. | The table above. |
| **A busy chain saves a snapshot every 30 blocks,** and at the latest after 4 million payments. | 9 or 10 snapshots in 45 s instead of 36 to 45. The other seconds write 550 MB/s instead of 670. The cost is up to 3 million more payments to replay, about 1 s, for ledgers below 8.5 million accounts. Larger ones are unchanged. |
| **The producers' first merge lanes differ** by a tenth of the load's pages. | Merges end near 30, 36 and 41 s instead of all at 36 s. The busiest 3 s write 740 to 770 MB/s instead of 1,040 to 1,090. In `growthModel`, a day at 500,000/s rewrites an item 4.9 to 7.4 times instead of 5.8, with up to 72 pages instead of 67. |
| **A busy entry store keeps 20 spares** instead of 8, and pauses between deletions. | The stores had deleted about 90 MB at once every few seconds, and allocated as much again. No discard is left in the first 27 s, and the longest sync of a run fell from 35 and 40 ms to 7. A store takes up to 192 MiB more, which a producer reads at a start. |

A truncation, unlike an unlink, would destroy the data under a backup, a scrub or an operator's hard link. So it starts only if no link is left, and each step only while the kernel grants a write lease, which shows that nobody else has the file open.
The directory is synced first, or a power loss could bring back the name of a truncated file. Without leases, or below 1 GiB of free space, the file is freed at once as before.

## Results

300,000 payments/s, 2 million wallets, no ramp, in the order of the runs. The first six runs, the next four and the last two were on three machines. 56 GiB of each machine's memory were touched beforehand, so these runs say nothing about [a new machine](heap.md).
All are bcd831a3 with a switch for each change, and passed every check. A probe did a durable write every 20 ms.

| Build | Duration, s | p50, ms | p99, ms | The probe's p99 and maximum, ms | Steal, core-seconds |
| --- | --- | --- | --- | --- | --- |
| Before | 45 | 30 | 172 | 13, 53 | 27 |
| All but the spares | 45 | 24 | 132 | 17, 40 | 5 |
| The same with the three options that failed | 45 | 27 | 159 | 24, 45 | 9 |
| Before | 45 | 22 | 76 | 14, 70 | 2 |
| All but the spares | 45 | 21 | 53 | 4, 35 | 2 |
| The same with the three options that failed | 45 | 24 | 66 | 5, 24 | 12 |
| Before | 60 | miss | miss | 23, 60 | 493 |
| All | 60 | miss | miss | 10, 25 | 164 |
| Before | 60 | 25 | 78 | 12, 33 | 5 |
| **All** | 60 | 20 | **49** | 4, 7 | 2 |
| All | 60 | 44 | 506 | 22, 100 | 89 |
| Before | 60 | miss | miss | 35, 77 | 188 |

In the runs with 132 and 159 ms, the disk was slow for 5 to 9 s while a merge wrote, and the merge took 4 s longer than usual. Few discards fell into those seconds, so the host's disk is the probable cause. No collapsed run recovered while the load lasted.
**So only one of three minutes met 100 ms, the one on a quiet host.** The first run of dcfa9a7f on untouched memory, with mapped heaps, had 180 ms. The growth of the page cache may matter there, which these runs cannot show.

**A snapshot** of 2 million wallets: in the last run, the 13 seconds with one had a median p99 of 46 ms, and the other 47 had 41 ms. That is 12% more, within the target of a fifth. It was not measured with 100 million wallets.

## What failed

- Three options together gained nothing in two runs: dropping new blocks from the page cache, no scrub, and merges at 128 MiB/s instead of 165. System time stayed at 4 cores. The first would also send lookups of recent payments to the disk.
- Reusing deleted files was not built. Overwriting was no gentler than a new file, and paced discards no longer show.

## Lookups

A lookup in a block of 500,000 payments took about 108 µs of CPU: 42 for the index, 27 to decode the entry, and 20 for the block's directory of 60 KB. The directory's buffer is now reused.
`BenchmarkPeakLookup`, which has one index file, fell from 72, 70 and 72 µs to 54, 54 and 55 in alternating runs on three busy cores, and from 83 to 18 KB of allocations.

**That did not reach 10,000 a second.** On an otherwise idle machine, `BenchmarkSustainedPeak -sustained-blocks 30` then served 5,900, 6,500 and 6,100; the old code was not run there. The handler's budget of 1.5 cores is the probable limit.
It charges 50 µs more for each request, and unlike the scrub's pacer does not credit a timer that ends a rest of 2 ms late. That credit is the next thing to try.
