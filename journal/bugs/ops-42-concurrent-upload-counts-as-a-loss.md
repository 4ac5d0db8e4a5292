# ops-42: an upload during a read counted as a lost object

**Found by** one failure of `TestExpiredHistoryIsServedFromTheStorage` on a busy machine, with a count of 1 corrupt object. It was never released.

**Symptom.** After an outage of the storage, `ZanzibarStorageCorrupted` could fire although nothing was damaged.

**Cause.** Three tasks upload a backlog at once. One found an object absent, another then uploaded it, and the first only afterwards looked whether the block had been uploaded.

**Fix.** Both readers look before their read.

**Test.** `TestBlockThatIsUploadedDuringAReadCountsAsNoLoss`.
