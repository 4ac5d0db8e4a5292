# promise-61: heartbeats of a gateway that lacks CPU time are late

**Found by** a model that ran [the audit's matrix](../audit-matrix.md#the-audit-after-the-last-fix), which has the figures.

**Symptom.** With a whole devnet on four cores, six gaps between a subscriber's heartbeats were 521 to 721 ms, against a limit of 500. No event was lost.

**Cause.** Not proven. The period of 300 ms leaves a margin of 200 ms, and those gateways had steps of up to 413 ms. On eight cores there was no such gap.

**Test.** `test/audit/run-matrix 32493` showed it in four of six devnets. `TestKnownIssueSlowStepOfAFeedDelaysItsHeartbeats` is expected to fail. It shows one way, by holding the lock that a feed's step shares with the heartbeats, and does not prove that this was the way in the audit.

**Not tried.** A shorter period, which would cost every subscriber more.
