# api-26: a read that named a pruned block got -32005 while a producer was down

**Found by** a model testing the fixes. The fix of [api-24](api-24-old-cursor-with-a-producer-down.md) missed this place.

**Symptom.** A gateway refused a read whose `requireFinalBlock` was older than the retention, until the producer returned.

**Cause.** The check compared timestamps only after `ErrPruned`, which a gateway gives only if all three producers do.

**Fix.** It also accepts `ErrPartlyPruned`.

**Test.** `TestReadsThatNeedNoPrunedBlockAreServedWhileAProducerIsDown` in `internal/api/walletapi`.

**Cost.** During the outage only the timestamp is compared, although the silent producer may retain the block.
