# loss-75: with all producers lost, a recovery dropped a block that only the brokers had

**Found by** a model testing the recovery's fixes.

**Cause.** The search of the evidence for earlier blocks ran only if a producer's evidence gave a retention floor.

**Fix.** Without one, it looks for every block that the [listing of the storage](loss-73-recovery-assumes-a-complete-storage.md) lacks.

**Test.** `TestPlanWithoutAProducerRegainsABlockThatTheStorageLacks`.
