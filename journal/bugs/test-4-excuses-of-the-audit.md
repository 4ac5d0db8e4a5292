# test-4: the audit and the simulator excused wrong answers

**Found by** a model reviewing the checks.

| Excuse | State |
| --- | --- |
| `unknown` within 3 s of a producer's fault | Removed with [promise-1](promise-1-unknown-from-silence.md). |
| A null receipt for a final payment | Kept only for a node without a quorum that lacks the block: see [promise-9](promise-9-answers-of-the-solo-side.md). |
| A suspension does not count toward a view's age | Kept, with [an argument and an expected failure](promise-11-greatest-height.md#test-4-suspensions). |
