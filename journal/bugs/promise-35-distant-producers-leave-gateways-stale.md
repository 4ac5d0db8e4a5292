# promise-35: with the producers 130 ms apart, gateways stayed stale

**Found by** a model testing answers, as a lead, and confirmed by another on real processes. d2651fa has it too.

**Symptom.** 34 to 77% of the balance reads at `latest` got -32005, "a producer is sealing without a quorum", although blocks became final. No answer was wrong.

**Cause.** After a gap, such as a slow handover, a leader's claim to be live counts only once a peer has confirmed it. That took 260 ms, and a proof lasts 250 ms, so no confirmation ended the gap.

**Fix.** A confirmed barrier also confirms the unbroken series of prompt answers during which it was sent.

**Rejected.** Accepting any answer within 500 ms of a confirmed barrier would also believe a leader that has just resumed from a suspension.

**Test.** `TestLateBarrierConfirmsOnlyAnUnbrokenSeriesOfClaims` in `internal/gateway`, which failed without the fix.

**Measured.** 47 of 1,017 reads are still refused at that distance. They are probably those of the handovers, which with a barrier take longer than the 500 ms that a read waits: see [promise-39](promise-39-handover-during-a-barrier.md). Greater distances are [promise-38](promise-38-long-round-trips.md).

**Cost.** None.
