# Three sites

## Problem

With round trips of 30 ms between three sites and 3,000 payments/s, the p99 was 141 ms at 3f0ec94. The target is 80 ms.

Figures are from 20 nodes on a shared 32-vCPU AMD EPYC, with the devnet's `delay` faults. The fsync cost was not measured.

## The trips

| Trip | From | To |
| --- | --- | --- |
| 1 | The client's gateway | The leader |
| 2 | The leader | A follower, and through a gateway of its own site the third broker |
| 3 | Those two | The leader |
| 4 | The leader, with the certificate | The client's gateway, which has the batch by then |

The least latency is therefore 60 ms, or 30 ms in the leader's site. Undisturbed blocks have a p50 of 64 ms and a p99 of 66 to 69 ms. In the block after a handover the p99 is 69 to 96 ms for
the worst site, probably because the old leader forwards the payments that still reach it.

Two things added to that, both after a route had become longer:

- A producer looked for a nearer gateway only every 10 s. Until then a remote one added two trips, for a p50 of 105 ms. A round trip that has grown by a third now starts a survey, and all producers had local gateways within 2 s.
- The leader took the added distance for queueing, because it remembers the least ack latency for up to 30 s. It then spaced its batches by up to 25 ms. The queueing delay is now also bounded by the mean latency
  less the round trip of the reads.

## Result

The scenario `three-sites` measures 24 s, which is two turns of each producer. The two changes were not measured apart.

| Build | p99 |
| --- | --- |
| Before | 98 ms |
| After | 108, 71, 72 ms |

The run with 108 ms had a load average of 35 to 42, and steps of over 50 ms on brokers and gateways.

## Not built

Brokers and followers could ack to the client's gateway, which would save one trip. That gateway would have to assemble the preconfirmation, which now carries the leader's signature of the acks.
