# security-28: `eth_call` gave any balance to a caller without a token

**Found by** a model that read the API against the access rules. **Fixed.** It was in no release.

**Symptom.** On a private node whose chain had not activated protocol version 2, as after each upgrade, `eth_call` with any `from`, a reserved `to` and a large `value` answered `insufficient funds: balance …`.
On any version, an envelope without `from` gave a token holder the balance of the zero address.

**Cause.** The API took every call of a reserved address with an unknown or constant selector for a view, whose sender needs no token. But before version 2 no address is reserved, and the rule ran it as a transfer.

**Fix.** A call with a value is no view. Any other call needs the token of the sender that the rule gets, also if that is the zero address.

**Tests.** `TestCallWithAValueNeedsTheTokenOfItsSender`, `TestCallWithoutASenderShowsNoBalanceOfTheZeroAddress`. Both failed first.
