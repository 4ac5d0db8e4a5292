# The writes of a takeover

## Problem

`five-two-lost` once paused preconfirmations for 639 ms, against its limit of 500 ms, on a disk that other jobs were using. On tmpfs, four runs had at most 240 ms.

In that run's logs the leader and its successor stopped at a seal. The next producer opened its epoch 480 ms later, so the promises took 330 ms after the timeout of 150 ms, and the first preconfirmation 160 ms more.
The logs have no write times, so that the disk took those 330 ms is an inference. No timeout or retry lies on that path.

## The serial writes

| Write | Can it go? |
| --- | --- |
| The voters' promises | No |
| The candidate's own promise, which waited for theirs to be on disk | **Yes.** It now starts once a quorum has promised in memory. The open still waits for all of them. |
| The open, with the first batch | Sending it before the own promise is on disk could open one epoch twice after a crash. |
| In a contested block, the next batch | Those payments could go into the next block at once, but would be confirmed later than they now become final. |
| The certificate, after any write in progress | No: a client must not get a proof that a crash loses. |

Simulator, writes of 20 to 40 ms, five producers, six instants of the loss, one seed each: the p99 of that second fell from 354 to 388 ms to 331 to 364 ms. With three producers it fell from 340 to 376 ms to 325 to 357 ms. With writes of 1 to 2 ms it is about 160 ms.
So a takeover costs 150 ms and about six writes, and **a disk whose writes take 60 ms still misses the limit**.

An earlier promise can lock the candidate out of the running epoch, if its voter restarts before its write. A leader of five already freed such a follower by a handover to itself. One of three now does too, which `leader_priority` needs anyway, because the preferred leader never hands over.

A candidate that heard the old leader again during those writes withdrew, although a quorum had promised. Nobody could then commit until the old leader stepped down, about 600 ms later. The seeds with slow links found that in 4 of 700 runs. Such a candidate now opens its epoch.

## Saturated cores

`five-two-lost` at 200 payments/s, with 22 nodes on four cores that simulator runs and other jobs kept busy. That load varied, so the rows are not strictly comparable.

| Build | Longest pause, ms |
| --- | --- |
| Before the distance settings | 727, 1,154 |
| With overlapping reads of any slow log | 1,088, 190, 1,299 |
| With those only between distant sites | 199, 243, 185, 658, 361, 175 |

In the runs that were read, the long pauses followed a heal or a resume, not a loss. In one, the log's round trip rose to 145 ms for all producers, and their breakers opened. The cause is in [promise-53](bugs/promise-53-late-log-gets-more-batches.md).

## A sweep of double losses

Each simulator run drew a pair of the five producers, a fault (kill, pause, wipe, or one of three cuts) and an instant of the block, half of them at the seal. In about a fifth the second loss came up to 250 ms after the first.
The figure is the longest time between two preconfirmations, from the fault until over a second after the heal. Writes take 1 to 2 ms unless the row says otherwise. It is a sample, and the code of the sweep was not kept.

| Survivors | Runs | Worst before, ms | Worst after [promise-58](bugs/promise-58-relay-of-a-dead-leader.md), ms |
| --- | --- | --- | --- |
| Fast | about 65 | 223 | not run |
| All nodes stall for up to 30 ms, or the producers for up to 50 ms | about 130 | 298 | not run |
| One disk is 40 ms slower, or all writes take 20 to 40 ms | about 130 | 339 | not run |
| All have the full backoff | about 65 | 389 | not run |
| The same, with writes of 20 to 40 ms | 60 | 522 (2 over 500) | 522 (2) |
| One has the full backoff | 40 | 440 | 348 |
| The same, with writes of 20 to 40 ms | 100 | 677 (11 over 500) | 677 (2), where the losses were 214 ms apart |
| Each stalls for up to 150 ms | 120 | 596 (4 over 500) | 583 (2) |

The first sweeps gave all survivors the same backoff, and showed only the cancelled handover. The second timeout needs unequal ones, which busy cores are likely to cause. That it caused the long pauses of real processes was not shown.
What remains is [promise-59](bugs/promise-59-slow-survivors-prolong-a-takeover.md).

## Stalls of a live quorum

On separate machines, an overloaded leader once went solo with every node up, and sealed a void mark. It held every batch that it had preconfirmed, and the next leader built on its block, so the mark voided nothing.
A solo chain displaces a preconfirmed batch only with two more seals than the quorum's chain. So the quorum must stand still for over an interval, while the solo producer gets that batch neither from a peer nor from the log. Promise 1 then demands those seals.

In the simulator, 150 runs with repeated stalls of all producers, of up to 2.5 s each, and 300 with slow disks, slow or withholding links and pauses of up to 1.2 s, voided nothing. `TestStallsOfAllProducersCauseSoloEpochsAndVoidNothing` keeps one of them.

A leader whose links drip, with a delay that grows by 1 s each second, pauses preconfirmations for 0.7 to 1.5 s: it hands over in time, but that message is late too.
