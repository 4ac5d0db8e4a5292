# loss-80: a replaced chain's snapshot hid the storage's blocks if the storage returned only after a second loss

**Found by** a model testing the recovery's fixes. The trigger is that of [loss-77](loss-77-replaced-snapshot-hides-the-recovered-chain.md), but the storage's outage lasted until all producers were lost again. The plan offered only `--accept-loss-after 0`.

**Cause.** No producer had marked a block as replaced, so the collection took the replaced chain's snapshot. The planner discarded it, and had nothing earlier.

**Fix.** The collection runs on a producer, without the brokers' evidence, so it cannot see the fork. The plan's refusal now names the cause and asks for `recover collect --history --max-snapshot-block BLOCK`. With that collection and the fix of [loss-78](loss-78-recovery-restores-a-replaced-chain.md), it keeps the recovered chain.

**Tests.** `TestRefusalAsksForASnapshotBeforeTheReplacedOne` and `TestCollectionIgnoresSnapshotsAboveTheMaximum`.

**Limit.** The operator must make that second collection, and the storage must still have a snapshot from before the fork.
