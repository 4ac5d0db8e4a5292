# ops-63: `recover apply` refused if the storage lacked the block of its snapshot

**Found by** a model testing the fix of loss-63.

**Cause.** That one absent object was taken for an absent history.

**Fix.** The next block's link to it counts too.

**Test.** `TestPlanIsAppliedWithoutTheObjectOfItsSnapshotsBlock`.
