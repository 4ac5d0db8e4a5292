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
