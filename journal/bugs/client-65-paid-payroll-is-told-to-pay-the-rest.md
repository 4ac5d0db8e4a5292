# client-65: a killed payroll that had paid everyone was told to pay the rest

**Found by** a model testing the clients with a retention. The fix of [client-44](client-44-older-copy-after-a-restore.md) caused it.

**Cause.** The journal's block was pruned, so the run listed the key's payments, and failed on a pruned one of another program. It did so although its lookups had just found every payout paid, and it returned no results. The journal still said that nobody was paid.

**Fix.** That error needs a payout that is still unresolved. When it does end a run, the results mark the payouts that are known to be paid.

**Test.** `TestRunAfterPruningReportsWhatAKilledRunHasPaid` in `client` failed without the fix, and the finder's script passes. **Cost:** none.
