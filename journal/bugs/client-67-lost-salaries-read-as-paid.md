# client-67: after a restore with a retention, the payroll reported lost salaries as paid

**Found by** a model testing the fix of [client-65](client-65-paid-payroll-is-told-to-pay-the-rest.md), which caused it. It was never on a released build.

**Cause.** A payout that a restore had removed kept `WasPaidEarlier` and its position. No run had returned results in that state before.

**Fix.** Both are cleared, and the error names the restore.

**Test.** `TestPayoutThatARestoreLostIsNotReportedAsPaidAfterPruning` in `client` failed without the fix. **Cost:** none.
