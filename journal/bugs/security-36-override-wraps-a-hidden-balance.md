# security-36: the payee of a hold read the payer's balance

**Found by** a model testing private chains. **Fixed.**

**Symptom.** A merchant estimated a transfer to its customer and a capture, with its own balance overridden to 2^256-1. The transfer wrapped the customer's balance, so the capture failed exactly if that balance was in a range of the merchant's choice. The balance of the holds address gave the sum of all holds in the same way.

**Cause.** An estimate ran on the whole state, and [security-30](security-30-refusal-shows-a-balance.md) and [security-34](security-34-time-of-a-failed-debit.md) hid single results afterwards. A capture was not on that list, since it cannot fail on a real state.

**Fix.** Calls, estimates and fills run on `restrictedState`, in which the accounts outside the token are absent. It lists the kinds of record that a query may read, so a new kind is hidden until someone adds it. A debit of such an account is taken to succeed. This also hides the payer's hold slots and the block's log count, on which the size of the effects depended.

**Rejected.** Bounding overrides by the supply closes only this case.

**Tests.** `TestQueriesAreEqualOnStatesThatDifferOnlyOutsideTheToken` compares 4,000 random queries, with their effects, on three states. `TestStateOverrideCannotWrapAHiddenBalance` has both attacks. Both failed first.

**Cost.** One nil check for each debit of a real payment. An estimate can miss the limit of the effects' size by the hidden records' bytes.
