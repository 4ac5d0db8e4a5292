# security-34: the time of an estimate showed another account's balance

**Found by** a model that reviewed the fix of [security-30](security-30-refusal-shows-a-balance.md). It was never released.

**Symptom.** A spender estimated an envelope of 256 `transferFrom` calls. The answer was the same for any balance of the owner, but took 0.96 ms if the debits failed and 0.26 ms if not.
With a large first debit, that tells whether the balance is below it. A send that is always refused did the same.

**Cause.** Each failed debit formatted its deferred error, with two address checksums, although only the first is kept and nobody may read it.

**Fix.** A failed debit is a value without an allocation, which has its text only on demand. Both cases now take the same time within the noise (`-bench EstimateOfDebits`).

**Test.** `TestEstimateDoesTheSameWorkForAnyBalance` counted 3,101 allocations against 28.

**Limit.** `moveFrozenFunds` releases each open hold of the account, so the authority can still time their number, but no amount.
