# promise-42: a producer with slow links keeps its turns

**Fixed.** Found by a model's stress test. The log breaker opened at 250 ms, and a producer lost its turn only above a round trip of 350 ms. Between the two, it led and preconfirmed nothing:
at 120 ms each way, a gateway served no preconfirmations for 3.9 s of 12 s.

## The rule

There were four separate ways to lose a turn: a slow link, a slow disk, the fitness verdict, and gateways that reach only a peer. Each had its own choice of a successor.
Now the round trip to a quorum is part of the fitness verdict, and one ranking decides every handover and takeover.

| Choice | Reason |
| --- | --- |
| Only the excess over the peers' round trip counts, less 30 ms. | Three equally distant sites must rotate. A factor of three, as for the delay, would have put the limit above the cap of the delay, and no starved producer of a distant cluster would be found. |
| A status states for how long its echo was held. | The old round trip included up to 25 ms of that wait, most of the allowance. |
| The verdict waits 125 ms and a round trip. | When all links slow down at once, the peers' reports come that late. With half the excess, a leader became unfit at 100 ms each way. |
| The round trips to gateways and brokers do not count. | The log would choose the leader. A producer that is slow only toward the gateways therefore keeps its turns. |
| A producer reports its own priority. | Two producers at different final heights would otherwise hand the lead back and forth at a change. |

## What failed

| Attempt | Result in the simulator |
| --- | --- |
| Only the producer's own verdict | The verdict travels over the slow link. At 750 ms each way the producer still got a turn, with a seal gap of 1.31 s. The leader now also doubts a peer that is 100 ms further away than a quorum. |
| Deleting the slow disk as a reason | A leader with a full archive refused payments for 150 ms, until its peers took over. It was 200 ms from the verdict. A disk that the peers count as failed now ranks as resigned. |
| The distance counts against three times the peers' delay | A peer's earlier turn with a slow disk excused a delay of 100 ms for about 10 s: seed 1,000,000,991,011. It now counts against 10 ms. |
| A leader with a locked-out follower hands over to itself | The start of a delay causes such elections, and the slow leader of five kept the lead for over 1 s in 1 of 1,000 seeds. It now prefers a near peer. A locked-out follower's lag also made it unfit, and no longer counts. |
| A slow leader hands over to any better rank | Two slow producers of five, near each other, passed the lead between them, because each acknowledged the other's epoch first: 3 of 100 seeds. A slow peer now gets the lead only from a resigned leader. |

So two conditions remain beside the latency, as inputs of the same ranking: a failed disk, and gateways that reach only a peer. The second causes no probation, which would let the log move turns after it has recovered.

## An overload is not a slow producer

On separate machines at 400,000 payments/s, all three leaders became unfit within 1.2 s, with means of 56, 27 and 176 ms against references of 0.1, 0.1 and 49 ms. The first leader was too busy to count as
a responsive peer, so its report was missing, and the delay then grew faster than the factor of three. A leader under a heavy load whose delay exceeds 20 ms now says so for 10 s, and meanwhile the delay of a turn makes no peer unfit.
That has only a unit test, `TestOverloadCostsOneEarlyHandover`.

## Tests

`TestProducerWithSlowLinksLosesItsTurnsWithinASecond` replaces the expected failure, for 80 to 150 ms, three and five producers, a leader and its successor. The seeds from 1,000,000,000,000 end with the same check.
On processes, `producer-delayed` had a p99 of 46 ms from 1 s after the fault, with 99.9% preconfirmed (one run, 200 payments/s, 4 shared cores).
