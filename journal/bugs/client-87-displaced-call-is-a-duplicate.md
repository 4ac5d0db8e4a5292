# client-87: the only `eth_sendRawTransactionSync` for a payment got `duplicate`

**Found by** a model's [audit](../audit-after-the-seams.md), twice in one run. The mark is new, so no release has it. A program that trusts it takes a paid purchase for an unpaid one.

**Cause.** The leader confirms no copy of that method, so a gateway's only evidence of having sent the original is a copy without a refusal. It resets that count when the payment loses its slot.
If a producer then submitted the abandoned batch first, nothing showed that the payment had come from this gateway.

**Fix.** The gateway keeps that evidence when it resets the count. Calls of `eth_sendRawTransaction` are judged as before.

| Simulator, seeds 1 to 400: successes of a payment's only call | Count | Marked as a repeat before | After |
| --- | --- | --- | --- |
| `eth_sendRawTransactionSync` | 47,837 | 13 | 1 |
| `eth_sendRawTransaction` | 5,015 | 6 | 6 |

The others stay open as [client-85](client-85-only-call-is-a-repeat.md). The one call in the first row was not traced.

**Test.** `TestSingleCallIsNoRepeatAfterItsPaymentHasLostASlot` failed before the fix.
