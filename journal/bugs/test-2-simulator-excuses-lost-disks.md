# test-2: the simulator excused rollbacks and lost disks

**Found by** a model reviewing the checks. The simulator set the recovery flag itself when a rollback would go unnoticed, and asked no outcome for a payment on a lost disk. The audit's guard refused those faults.

**Fix.** The exemptions went with the bugs that they hid, [loss-10](loss-10-unwitnessed-rollback.md) and [loss-9](loss-9-accepted-on-two-disks.md). The audit's guard allows wiping an isolated producer, in runs of 150 s or more.

**Test.** The mutation "one answer suffices for a disk that is not proven current" now fails the check of recovery.
