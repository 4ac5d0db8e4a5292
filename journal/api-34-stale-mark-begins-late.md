# api-34: the stale mark begins late

**Found by** a model's [audit](audit-after-the-seams.md). It is open. The mark is new, so no release has it.

**Symptom.** About 200 ms into a partition, `/provisional` gave two null receipts and one `accepted` for final payments, without `stale`.
Three more reads there lacked the mark 307 to 321 ms after two producers were paused. The manual said 250 ms. No such answer was seen on `/`.

**Cause.** The mark follows the freshness of the view, and a leader's answer proves that for 250 ms. The leader claims a quorum until its peers' last ack is too old, so the two times add up: 322 ms in the simulator.
A null on `/` also waits for a barrier that a quorum confirms. At `/provisional` the leader's own answer suffices, and the mark does not say which one the read got.

**Option not built.** Mark each read at `/provisional` whose barrier no quorum has confirmed. That confirmation follows the leader's answer, so on a healthy cluster such reads would have to wait for it, or be marked too.

**Test.** `TestKnownIssueStaleMarkBeginsLate` is expected to fail. It also fails if the mark takes over 500 ms.
