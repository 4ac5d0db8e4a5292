# ops-24: `under_replicated_blocks` missed the oldest blocks, and never cleared for an old gap

**Found by** a model testing the fix of loss-31, which left the first part and caused the second.

| Symptom | Cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| It stayed 0 after the only copy of the oldest blocks was lost. | The count began after the unavailable blocks at the start. | It begins at the floor that the archive had when it opened. | `TestLossOfTheOldestBlockIsReported` |
| It stayed above 0 where two producers without a retention shared a gap that was pruned everywhere. | Blocks that count as pruned were counted as lacking copies. | They count only on a producer that had stored them. | `TestGapThatEveryProducerLacksCountsOnlyWhereItWasLost` |

**Cost.** None. A restart forgets lost blocks that were the oldest. Every backup still warns of them.
