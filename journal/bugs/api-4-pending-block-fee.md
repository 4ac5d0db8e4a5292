# api-4: the pending block has the previous fee

**Found by** a model testing fee changes.

**Cause.** The pending header was a copy of its parent's, including `baseFeePerGas` and `miner`.

**Fix.** Both come from the schedule, for the pending block's number.

**Test.** `TestPendingBlockHasItsOwnFeeAndFeeAccount`. **Cost:** none.
