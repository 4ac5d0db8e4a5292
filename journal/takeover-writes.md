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

In the runs that were read, the long pauses followed a heal or a resume, not a loss. In one, the log's round trip rose to 145 ms for all producers, and their breakers opened. The likely cause is the burst of withheld messages, and then
every producer's search for another gateway. That is not traced further, and is open.

## A seed that is not explained

At 19feea9d, seed 1,110,000,440,002 has no view with a new block for over 1.5 s. It has the default bound and light gateways. A solo survivor learns of final blocks that it cannot fetch, and its own view stops following its seals,
which stay on time. That resembles the documented limit of a survivor that waits for a final block. It was not checked on an earlier build, which lacks that range of seeds.
