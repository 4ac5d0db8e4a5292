# promise-60: late acks multiply the leader's outgoing traffic

**Fixed** by the [flow control](../flow-control.md), on one machine with limited links. It has not run on separate machines since. `TestQueueingDelayDoesNotMultiplyLeaderEgress` is the former expected failure, and `TestGoodputReturnsOnLimitedLinks` shows the feedback loop. The rest of this entry describes df36867a.

The leader and the gateways treat a queue on the leader's own link as a faulty relay or log, and their failover sends more bytes through that queue.

**Found** on separate machines at 380,000 to 500,000 payments/s, with every node up: lost quorums, solo seals, void marks, and block gaps of 1.6 s and more. A machine's link saturated near 500 MB/s.

| One leader, MB/s | Peer lane | Log lane | Client lane |
| --- | --- | --- | --- |
| Healthy | 140 to 160 | 75 | 5 to 30 |
| Two seconds with late acks | 84, 97 | 239, 240 | 187, 179 |

In the four seconds of that turn, the leader replaced a log gateway 35 times, and nine gateways moved their stream from a broker to the leader, 19 times in all.
The counters are per lane, so they do not separate the mechanisms below, nor show what made the first ack late.

**Cause, log lane** (`internal/producer/logclient`).

1. `hedgeIfLate` sends every entry through both active gateways, until 250 ms after the last late ack. That is two copies at most.
2. After `stallTimeout`, `resendIfStalled` sends the unacknowledged entries through both again, although they are still queued. Each acknowledged round doubles the next, up to 4 MiB, and the acks of the *original* copies count.
3. During a stall `isHealthy` distrusts the active gateways, and each replacement sets `mustResend`, which skips the pause between rounds. The new gateway is behind the same link.

**Cause, client lane** (`internal/gateway`).

4. `findBroker` rejects all brokers once the leader stops preconfirming, or for `logPenalty` after a producer had an entry first. The gateway then streams from a producer.
5. `listProducers` prefers a follower only while `liveLeader` is closed. Once the leader's proofs are older than the freshness bound, it puts the *leader* first, at every gateway. Each full gateway costs one more copy of the chain.
6. `fillGap` uses the same order, so the gateways also fetch from the leader what is still queued for them. `FetchBudget` limits the requests of one link in one step, not the bytes of all links.

**Test.** `TestKnownIssueQueueingDelayMultipliesLeaderEgress` is expected to fail. With 12 gateways and 6 MB/s of payments, it allows the leader's bytes per entry byte to grow by half in the first second of a delay.

| Delay from the leader | Peer lane | Log lane | Client lane | Total |
| --- | --- | --- | --- | --- |
| None | 2.06 | 1.03 | 0.14 | 3.24 |
| 120 ms to the gateways | 2.05 | 3.57 | 0.24 | 5.85 |
| 120 ms to all, until it loses the lead | 2.07 | 4.71 | 0.26 | 7.04 |
| 300 ms to the gateways | 2.06 | 2.14 | 5.18 | 9.38 |

In the next second at 300 ms the total was 19.8, of which 12.0 were streams and 2.85 were answers to fetches.

**Not reproduced:** the feedback loop. The test's delay is constant, because the simulator's links share no bandwidth. In a trial with one FIFO queue for all of the leader's links, at 80 to 90% utilization,
a 200 ms long delay of 30 or 60 ms ended without harm, and one of 120 ms cost the leader its turn. Neither caused a solo seal. Only one producer's link was limited, so its successor was healthy.

**Options.** None was tried. Each changes the failover, so it needs the log's fault tests, the simulator's seeds and a run on separate machines.

| Option | Removes | Risk |
| --- | --- | --- |
| Prefer a reachable follower even while `liveLeader` is open, unless the leader is solo or the follower's tip is behind. | 5, most of 6 | The copies move to the followers, which lead next. A follower that lost the leader must be left at once. |
| Stay with a broker that still delivers entries, although the leader reports a late log. | 4 | Views are as late as the log. |
| Neither hedge, resend nor replace a gateway while the peers' acks are late too, or while the entry is still in the local send queue. | 1 to 3 | Slow peers would delay a needed failover. The send queue's length needs a new input from `internal/network`, and misses queues beyond the socket. |
| Stop a resend when acks advance for entries that were not resent, and keep the pause after a replacement. | 2, 3 | Slower recovery if a relay drops only some appends. |
| One byte budget for the leader's hedges, resends, streams and fetch answers, as a share of its new entries. | Bounds all | A solo leader is the only source, and needs an exemption. |
| Send the peer lane first, and count the send queues in admission. | The lost quorum, not the copies | Separate connections have no priority on a shared link without pacing. |

The first and the fourth are the smallest, and need no new message.
