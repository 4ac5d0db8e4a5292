# An independent test of five producers

By somebody who did not write them. All real processes ran on four cores of a busy machine with one shared disk.

**Found:** [ops-37](bugs/ops-37-failed-upgrade-blocks-the-way-back.md), [ops-38](bugs/ops-38-way-back-past-a-pending-activation.md), [ops-39](bugs/ops-39-placement-ignores-light-gateways.md) and [promise-50](bugs/promise-50-no-handover-behind-a-faulty-relay.md). The audit rig also showed promise-47. No run lost data.

## Promises

| Promise | Test | Result |
| --- | --- | --- |
| Any two are killed, paused, cut off or wiped, with no void and a pause of at most 500 ms | `five-two-lost` at 300 payments/s | No void in 8 runs. On the shared disk the longest pauses were 488, 257, **639** and 472 ms, and on tmpfs 173, 240, 164 and 186 ms. |
| The same for a site | `five-site-lost` | 211 ms |
| With three down, blocks are provisional and on schedule | `five-three-lost`, with 4 of 6 gateways light | Worst gap 1.019 s |
| One-way cuts between two producers and the gateways; a disk is replaced while another producer is down | A scenario file, with light gateways | 221 ms |
| After a power loss everywhere with one staying down, three confirmed disks suffice | A one-off test | Held, and the fourth then voted by itself |
| Two empty disks do not vote while a third producer is silent, and need no operator afterwards | The same | Held. With both intact peers then killed, every receipt and proof remained. |
| A replaced disk becomes ready while a peer is paused, with a retention, with and without an object storage | A one-off test | Ready after 4.6 s. Backups and the audit of the storage succeeded. |
| An interrupted upgrade can be reverted | A one-off test that fails at the third producer and kills it | After ops-37: 111 ms, no failed payment |
| The five promises under overlapping faults | The audit rig: 4 minutes, 500 payments/s, 64 faults, 2 of 4 gateways light, seed 7719, no key change | Three cases of promise-47 at 666b3c18, and no violation at 3d8d7437 |

The pause of 639 ms missed the target. A takeover needs two fsyncs on each of the three remaining disks. In that run the peers reported a mean delay of 35 ms, and the new leader's first commit took 145 ms.
The runs on tmpfs support that cause, but no fsync was traced.

**Wrong guess.** Seeds that activated version 2 with five producers failed to read their snapshots. No such chain exists: a genesis of version 1 has three producers. So an activation with five can be tested only once there is a version 3.

## Fresh seeds

None failed, and the worst seal gap was 1.409 s. The goal of 200,000 for each size is still not reached.

| Source | Three | Five |
| --- | --- | --- |
| 50b9cfb | 642 | 1,566 |
| 666b3c18 and an earlier commit, with the fix of promise-50 | 414 | 1,032 |
| 3d8d7437 | 120 | 160 |

Of the 3,934, 1,784 had light gateways and payment types, 500 only the first and 500 only the second. 74 had changes or an activation, and 80 lost a majority.
