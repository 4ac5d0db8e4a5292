# client-97 and client-109: viem's nonceManager blocked a key, or was bypassed

**Found by** models testing the TypeScript package as its manual recommends.

**Symptoms.** After one declined `sendPayment`, every later payment of the key failed with `nonce too high`. Concurrent payments with a `validBefore` in an hour all ended with an unknown outcome.

**Causes.** The nonce was consumed before the fill that declined the payment, and never given back. Tempo's hook gives concurrent envelopes an expiring nonce, which cannot be valid for that long.

**Fix.** The nonce is consumed after the fill. If a payment then fails while a later one waits, a transfer of zero takes its nonce; otherwise the manager is reset. It is also reset when the chain expects a nonce that no payment has. Only resetting, as viem does, would have left the concurrent payments waiting behind the gap.

An envelope without a `nonceKey` takes the account's nonce if its validity does not fit an expiring one, or if it is unsponsored and the account has a manager. An explicit expiring nonce that is too long throws before the signature. A manager has one count for each address, so it cannot serve a `nonceKey`, which the manual now says.

**Tests.** `typescript/test/nonces.test.ts`.

**Cost.** None in round trips: viem already read the manager's nonce before the fill.
