# promise-58: a claim of a dead leader delayed the takeover of five producers

**Found by** [a sweep of double losses](../takeover-writes.md#a-sweep-of-double-losses) in the simulator. It is fixed.

**Cause.** A peer that reports a leader which this producer does not hear counts as its relay. That was wrong in two cases.

1. Each producer has its own backoff. A survivor with a timeout of 300 ms reported the dead leader until then, and the two with 150 ms counted their timeout again from its last report.
   The takeover began after up to 450 ms.
2. The last status of the second lost producer named the first. When the new leader handed over at once, because it was unfit, its successor took that status for a live leader and withdrew.
   The handover became a takeover, 60 to 75 ms later.

**Fix.** When a relay reports no leader and has promised no successor, its timeout counts as this producer's. That applies only to five, and only with a quorum in reach.
A relay's status from before a handover does not cancel it. No message changed, and the digest of 150 seeds of three producers is the same.

**Tests.** `TestBackoffOfOneSurvivorCostsNoSecondTimeout` (434 ms before, 310 ms now), `TestTakeoverIsDueOnceTheRelayHasTimedOut` and `TestClaimFromBeforeAHandoverDoesNotCancelIt`. Each failed before.
