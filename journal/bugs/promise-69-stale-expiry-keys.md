# promise-69: one payment could pay for the expiry keys of a whole abandoned chain

**Found by** a model reading the ledger. It was measured in a unit test, and not seen on processes.

**Symptom.** After a revert of a million expiring records, removing their keys from the expiry queue took 0.7 s on a busy machine. One payment did that work once the keys were due, on the path of a seal.

**Cause.** A revert left the keys in the queue. `deleteExpired` cannot give up after some, because nodes have different stale keys and must delete the same records.

**Fix.** The queue counts the records of each second, and drops that second's keys at once when the count reaches 0. A payment still passes the stale keys of the seconds in which it deletes a record, so the work is bounded by a few seconds of load instead of the length of the abandoned chain. The keys of ended holds now leave memory early too.

**Rejected.** Checking each key in `Revert` would only move a lookup for each key into that step.

**Cost.** One map lookup when an expiring record is deleted.

**Tests.** `TestRevertLeavesNoRunOfStaleExpiryKeys`. The tests of reverts, snapshots and deltas require exact counts.
