# api-34: the stale mark begins late

**Found by** a model's [audit](../audit-after-the-seams.md). It is fixed. The mark is new, so no release has it.

**Symptom.** About 200 ms into a partition, `/provisional` gave two null receipts and one `accepted` for final payments, without `stale`.
Three more reads there lacked the mark 307 to 321 ms after two producers were paused. The manual said 250 ms. No such answer was seen on `/`.

**Cause.** The mark follows the freshness of the view, and a leader's answer proves that for 250 ms. The leader claims a quorum until its peers' last ack is too old, so the two times add up: 322 ms in the simulator.
A null on `/` also waits for a barrier that a quorum confirms. At `/provisional` the leader's own answer suffices, and the mark does not say which one the read got.

**Option not built.** Mark each read at `/provisional` whose barrier no quorum has confirmed. That confirmation follows the leader's answer, so on a healthy cluster such reads would have to wait for it, or be marked too.

**Fix.** A live leader's heartbeat has `QuorumAge`: the time since it sent the newest status that a quorum has echoed. That is a reading of its own clock, so no delay of a message makes it younger.
The gateway subtracts it from the time of its probe, and marks results from 250 ms later. It also marks them as soon as the leader that it follows answers without a quorum, which is how the nulls arose.
So a null at `/provisional` has either a quorum's barrier or the mark. A gateway does not relax its probes while the age is too great for that.

Refusals still follow the leader's answer alone. The stricter bound would shorten the distance at which a cluster serves reads at all.

**Cost.** Share of the time with the mark on an idle, healthy, simulated cluster, by the delay between producers each way (12 s, one seed):

| 0 and 20 ms | 30 ms | 35 ms | 50 ms | 75 ms |
| --- | --- | --- | --- | --- |
| 0 | 0.025% | 0 at gateways, once at a producer | 1.4% | 4.5% |

**Tests.** `TestStaleMarkBeginsWithinTheFreshnessBound` and `TestStaleMarkCoversEveryBarrierWithoutAQuorum` fail without the fix. `TestHealthyClusterMarksNoResultAsStale` covers handovers, idle and under load.
