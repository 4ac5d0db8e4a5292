# loss-51: a recovery guaranteed every preconfirmation from brokers that had lost their disks

**Found by** a model testing `zanzibar recover`, on real processes. It was never released.

**Symptom.** The three holders of a preconfirmation restart on empty or damaged disks, as a service manager makes them, and copy the older entries of the other two.
The operator does not name them in `--lost`. The plan lacks the payment, and prints `every preconfirmation is kept`.

**Cause.** The plan saw only the disk's present state, and a repair hides both emptiness and damage. Nobody tells an operator that a store was damaged and has repaired itself.

**Fix.** The broker stores `MayLackAckedEntries` with the first write after the loss, and such a disk counts toward no guarantee. The flag ends when the broker holds the tip of a quorum leader's heartbeat
that returns its own clock, because that tip descends from every preconfirmed entry. `IsFenceUnknown` could not serve: it ends once all peers have answered, even if all holders of an entry are lost.
The flag also replaces the extra collection of a damaged broker before its fence.

The guarantee also said that only a block which became final with the log down can be lost. Finality never waits for the log, so a power loss just after a seal loses one with the log up. The text now says so.

**Tests.** `TestRecoverTakesNoGuaranteeFromRefilledBrokers`, `TestLostDiskMayLackAckedEntriesUntilItHoldsANewTipOfAQuorumLeader`.

**Limit.** A disk that was rolled back to an older copy looks intact, so the operator must name it.
