# promise-45: a plan built its void marks on a solo chain that the election ignores

**Found by** a model reading the planner beside the fix of [promise-12](promise-12-fast-clock.md). It was never released, and was shown only in a unit test.

**Cause.** A survivor with a fast clock seals solo blocks. The plan kept them, and appended its blocks with void marks and restored changes, which inherit that date.
The first election ignores a solo tip that is dated in the future. The chain would go on without the marks for lost preconfirmations, and without changes that the brokers had been given.

**Fix.** Each fence records its node's clock. The plan keeps a solo chain only up to the date that the election accepts, by the lower median of the producers' clocks.
The brokers' clocks are left out, because the operator may fence them long before the survivor stops.

**Limit.** If only one producer is fenced, the plan has one clock and judges no date. `collect_evidence` fences the replacements too.

**Test.** `TestSoloChainIsKeptOnlyUpToItsFirstDateInTheFuture`.
