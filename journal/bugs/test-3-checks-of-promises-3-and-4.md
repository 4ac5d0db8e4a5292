# test-3: the checks of promises 3 and 4 looked only at the final chain

**Found by** a model reviewing the checks. An abandoned seal stopped the 30 s clock, provisional blocks were not compared with preconfirmations, and any marked void counted as justified.

**Fix and tests.** See [promise-8](promise-8-outcome-after-30-s.md) for the three checkers, and [promise-5](promise-5-uncommitted-positions.md) for the simulator's check of solo seals.
