# security-30: whoever may take an account's money could read its balance without a trace

**Found by** the model that built the APIs (the spender) and the one that tested them (the authority). **Fixed.**

**Symptom.** A spender estimated `transferFrom`, and learned whether the owner's balance covers the amount. The authority estimated `freeze`, `moveFrozenFunds` and a transfer that is too large, and the refusal stated the balance.
A send with a last call that always fails did the same, and a refusal is free.

**Options.**

| Option | Verdict |
| --- | --- |
| Record and charge failed payments | The chain has no receipts with status 0. |
| One text for every refusal of such a payment | Clients lose the reasons that are their own. The refusal's code and its wait for funds would have to be hidden too. |
| Refuse estimates unless the token covers the owner | Stock clients estimate before each `transferFrom`. |
| Defer the failure | Built. |

**Fix.** A debit of another account that fails is remembered, and the calls continue as if it had succeeded. So does a debit of the sender after `moveFrozenFunds`, and the limit of the effects' size, which depends on the length of the moved amount.
Every other failure comes first. The deferred one has one text without a call's index: a second debit, of an empty account, would otherwise show whether the first had failed. An estimate, a fill and `eth_call` ignore it unless the token covers every debited account.

**What remains** follows from execution itself: a spender can send a real debit, which either executes and is in the owner's statement, or is refused.

**Tests.** `TestRefusalShowsNoBalanceToWhoeverMayTakeIt`, `TestSizeOfTheEffectsShowsNoFrozenFunds`, `TestEstimateShowsTheLackOfFundsToTheOwner`.
