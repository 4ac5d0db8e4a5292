# loss-71: a recovery dropped the blocks below the survivor's snapshot

**Found by** a model testing the operator's tools.

**Symptom.** The survivor had been replaced, and was still copying the history. The plan printed `every preconfirmation is kept`, and 58 final blocks that every broker held were on no producer. No unknown hash got null afterwards.

**Cause.** The planner discarded every entry up to its base, and took a producer with a snapshot to have the history.

**Fix.** The evidence has each producer's blocks and retention. For the retained blocks that no producer or backup has, the plan follows the hash links from the base through all evidence, checks the signatures, and `apply` stores those blocks with their certificates. Blocks that nothing has are a loss, and `--accept-loss-after` must name a block before them.

A first version took the retention's floor at the survivor's own height. A survivor that was far behind then made pruned blocks look lost.

The same tester noted that a rehearsal with the production's `history_url` would replace its objects. `apply` now refuses a storage that has gained a final block beyond the plan.

**Tests.** `TestBlocksBelowTheBaseAreTakenFromTheEvidence`, `TestPlanIsNotAppliedWhileAnotherClusterWritesTheStorage`.

**Cost.** One more pass over the evidence if blocks are lacking. A storage that was collected must be reachable for `apply`.
