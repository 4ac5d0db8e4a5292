# Page faults of a growing heap

## Problem

At 150,000 payments/s on one machine, the p99 of a second was 37 to 44 ms from the sixth second on, but 132 ms, 155 ms and a miss in the first three. On separate machines it likewise settled
only once the heaps had stopped growing. Profiles of those seconds blame plain stores to new memory, such as `memmove` and the decoding of payments. In these virtual machines the first access to a page takes about 5 µs,
and a gateway's heap grows by a gigabyte.

## Options

One 32-vCPU EPYC machine, 2 million wallets, a step from idle to 170,000 payments/s for 11 s, alternating, with 4 to 47 core-seconds of steal time per pair of runs. The figure is the run's p99 in ms.
A run that collapsed is marked so. The [load generator's lock](separate-machines.md#three-states-that-did-not-end) probably caused some of those collapses.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Unchanged | collapsed | collapsed | collapsed |
| One key table built at a time | collapsed | collapsed | 327 |
| Huge pages | collapsed | 181 | 105 |
| Both | collapsed | 995 | 119 |

Huge pages help. The gain of the serial builds is within the noise; they stay because they bound the work that a new load starts.

| Option | Verdict |
| --- | --- |
| Ask operators for `transparent_hugepage=always` | The default would stay slow. |
| `madvise` on the heap's mappings as they appear | The runtime maps each new part again, which drops the advice. |
| **Allocate 2 GiB, advise, and free it** | The runtime reuses the lowest addresses first, so the heap grows into that range. A test checks that assumption. |
| Touch the whole range at the start | An idle devnet would take 30 GiB. |
| **Map pages up to the heap's goal on another goroutine** | Only pages that the heap is about to use. It took 0.2 to 2 s of CPU per 10 s in a gateway at 250,000/s, none of it on a loop. Its gain was not measured alone. |
| More headroom for the collector at once | Not built. Cycles took 10 to 80 ms beside the loops, with pauses mostly under 1 ms, and more headroom means more new pages. |

A process skips all of this under strict overcommit, under a limit on its address space, or with at most 4 GiB of memory, where the allocation could be fatal.

The range was 2 GiB at first. With 100 million wallets at 400,000 payments/s a producer's heap reached 2.56 GB, so its top had small pages that the loops mapped themselves. It is now a quarter of the memory, from 2 to 8 GiB.
Mapping took about 4 ms for each MB on those machines. The gain of the larger range was not measured alone.

## A step to 300,000 payments/s on unused memory

**Problem.** A fresh virtual machine's first run at that rate often collapsed. Only that one run met such memory, so builds could not be compared. `experiments/coldmemory` now holds all memory that is fast to map, so that the next run gets the slow kind.
On these EPYC machines a MiB of it takes 2.9 to 4.0 ms, against 0.14 ms for used memory on a Xeon.

**What is live.** By heap profiles at 30,000/s, a node holds about 280 bytes for each payment of its four final blocks and its open one: 145 of the entry, 24 of its row, about 75 of undo records and 24 to 48 of the index.
At 300,000/s `gctrace` shows 410 to 490 MB live in a gateway and 350 to 610 in a producer, and goals of 650 to 750 and 760 to 930. A gateway allocates another 1.1 KB for each of its own payments, which sets the number of collections but not the size.

**Roofline.** The entries alone are 43 MB/s in each of 20 nodes, and so take 3 cores until the windows are full. All that is live takes about 5. The machine is saturated near 25 cores, and the load needs 24 without them.
So smaller windows end the growth sooner, but cannot prevent the backlog. Only memory that was mapped before the load can.

`experiments/coldmemory/measure 300000 15` on 32 EPYC vCPUs, loopback with fsync, one run each, in this order. The headroom is the most that a heap of large buffers gets, as a share of its live bytes.

| Memory | Build | p99 | System cores in the 2nd second | Gateways, GiB | Steal, core-seconds |
| --- | --- | --- | --- | --- | --- |
| Unused | A quarter as headroom, heaps mapped at the start | 557 ms | 5 | 10.2 | 15 |
| Unused | f84128a9, half as headroom | collapsed | 12 | 11.3 | 18 |
| Unused | A quarter as headroom | collapsed | 10 | 9.6 | 10 |
| Used | A quarter as headroom | 116 ms | 4 | 10.1 | 18 |
| Used | f84128a9 | 110 ms | 4 | 11.5 | 19 |

| Option | Verdict |
| --- | --- |
| A quarter as headroom (`liveBytes/4` in `computeHeadroomPercent`) | **Not kept.** It saves 13% of the gateways' memory and no latency. Collections were 60% more frequent, and on saturated cores one stops a node for up to 13 ms. |
| Two final blocks in place of four | Not built. It would save about 250 MB in a gateway. But peers fetch those blocks, lookups would reach the history after 2 s, and a gateway may hold their only copy after a disaster. |
| Touch the memory at the start, and free it | Not built. The generator and the page cache would take it first, and a host may take it back. |
| **`ZANZIBAR_PEAK_RATE`** (37c53af9) | Kept. Brokers map their heap too, and no collection starts below 7/8 of what is mapped. It is not the default, because an idle devnet would hold 15 GB more at 300,000/s. |

The [earlier attempt](episodes-at-the-peak.md#what-failed) failed because the heaps outgrew what it mapped. The kept version, at dcfa9a7f, alternately on another such machine:

| `ZANZIBAR_PEAK_RATE` | Memory | Load | p99, ms | p99 of the first second, ms | A producer's collections | Steal, core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 300000 | The machine's first run | 60 s | **180** | 28 | 57 | 5 |
| 300000 | Used | 15 s | 42, 37 | 30, 26 | 17, 20 | 1, 1 |
| Unset | Used | 15 s | 50, 41, 42 | 48, 44, 38 | 35, 35, 34 | 1, 0, 1 |

**That first run did not collapse, but missed 100 ms.** Ten of its seconds exceeded that: the 2nd, 3rd and 5th, the 38th to 43rd with up to 315 ms, and the 54th. Its system time stayed about one core above that of the other runs.
The suspects are the generator's heap and the page cache, which still grow into unused memory, and the first index merge. None was traced.

## A goal from a stale percentage

An idle heap of 4 MB has a percentage of 800, which the pacer corrects within 500 ms. If the live heap jumped meanwhile, `Populate` mapped the whole inflated goal. The runtime never returns such pages, because it does not know that they are mapped.
`Populate` now maps at most 32 MiB and its margin past what the heap uses. A program that idles and then retains 40 MiB ended with 367 MiB resident before, and with 164 after, in three runs each.
The margin of a burst, up to 256 MiB, still stays mapped.
