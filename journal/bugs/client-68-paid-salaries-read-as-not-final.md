# client-68: an older copy of a journal listed paid salaries as not final

**Found by** a model testing the fix of [client-65](client-65-paid-payroll-is-told-to-pay-the-rest.md), which caused it. It was never on a released build.

**Cause.** The results showed a payout that another copy may have paid in a pruned block like one that is pending.

**Fix.** Such a result has an `Err` that wraps `ErrOutcomeUnknown`, and the error says whom to ask.

**Test.** `TestRunAfterPruningReportsWhatAKilledRunHasPaid` in `client` failed without the fix. **Cost:** none.
