# security-30: whoever may take an account's money can read its balance without a trace

**Found by** the model that built the APIs (the spender) and the one that tested them (the authority). **Open.**

**Symptom.** A spender estimates `transferFrom`, and learns whether the owner's balance covers the amount. The authority estimates `freeze`, `moveFrozenFunds` and a transfer that is too large, and the refusal states the balance. No error should show another address's balance.

**Why it is open.** Hiding this in estimates does not help, because a refused send is free too. One text for all refusals would stop the search with a last call that always fails.
But a spender could still try falling amounts until one executes, and clients would lose `insufficient funds`. Only a failed payment that is recorded and charged gives a probe a cost and a trace, and the chain has no receipts with status 0.

**Test.** `TestKnownIssueRefusalShowsTheBalanceToWhoeverMayTakeIt`, which is expected to fail.
