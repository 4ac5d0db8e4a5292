# A read barrier without a clock

## Problem

The leader answered barrier probes under a lease of 100 ms, measured on its monotonic clock. A suspended virtual machine stops
that clock. On resuming, the old leader believed its lease, and called a final payment `unknown` in three of three trials.
The lease had also needed two special cases already: one for a status without a live lead, and one for a slow disk.

## Options

| Option | Result |
| --- | --- |
| Measure the lease on `CLOCK_BOOTTIME` or the wall clock too | Not built. Neither is certain to advance while a hypervisor pauses the guest. |
| Wait for the echo of the next periodic status | Not built. Right, but a barrier would take 25 to 50 ms. |
| Numbered rounds that a peer echoes at once, one in flight | Built first. A barrier takes up to two round trips between producers, and two scripted tests with slow or cut links failed. |
| The same, and a waiting round leaves with the next periodic status | Kept. Those two tests pass. |

The cost is one round trip between producers per barrier, shared by all reads that wait for it. The lease and its two special cases are gone.

## The simulator

Half of the random pauses now stop the node's monotonic clock. A scripted test reads from a resumed leader, and a mutation
that accepts a recent peer ack as a barrier must fail it.

The first 4,000 seeds with such pauses gave 73 violations, none of them a stale read. Most were checks that timed a bounded wait
on the cluster's clock, which a suspended node cannot meet; they now leave out that node's hidden pauses. The others were late
seals: a resumed producer reports too small an age for its last seal, and its peers believed it.
