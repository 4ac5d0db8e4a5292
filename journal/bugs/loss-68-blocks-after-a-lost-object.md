# loss-68: a recovery dropped the blocks beyond 1,000 after a lost object

**Found by** a model testing the operator's tools.

**Symptom.** One object was lost, and a survivor had that block. The plan exited 0 at block 1,002, although the storage held 1,222.

**Cause.** `collect --history` listed one page after a gap. It assumed that those blocks would not connect, and so cause a refusal.

**Fix.** It collects every page. The planner's bound on entries refuses a result that is too large.

**Test.** `TestAllBlocksAfterALostObjectAreCollected`.
