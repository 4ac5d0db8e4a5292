# test-1: the simulator's limits for views and heights were loosened

**Found by** a model reviewing the checks: the limit for views went from 1.5 s to 3 s after a failure, and most profiles did not require new heights.

**Fix.** Both limits are 1.5 s in every run. [promise-11](promise-11-greatest-height.md) has what then failed, the fixes, the exemptions that remain and their tests.
