# client-119: sendPayment cancelled a payment whose validAfter was now

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** 19 of 80 such calls threw `not yet valid`, and cost a fee. Also, `nonce: undefined` turned viem's `nonceManager` off.

**Cause.** The fix of [client-91](client-91-declined-payment-executes.md) cancels after two refusals, but the open block's timestamp is up to an interval behind the clock. The nonce was tested for its key, not its value.

**Fix.** `not yet valid` is repeated until the timeout. A `validAfter` after the timeout throws before the signature. An undefined nonce counts as absent.

**Tests.** The last three of `typescript/test/nonces.test.ts`.

**Cost.** A `validAfter` within a block interval of the timeout can end in `OutcomeUnknownError`.
