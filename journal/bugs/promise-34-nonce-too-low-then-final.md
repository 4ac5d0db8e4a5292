# promise-34: a payment got `nonce too low`, and then became final

**Found by** a model checking a record of requests against the promises.

**Symptom.** A payment was in a solo block of a producer that was cut off. The other two accepted a cancellation with its nonce, refused a resend with `nonce too low`, and were killed before their seal.
The payment ended `final` and the cancellation `rejected`. A payer who took the error as the confirmation would pay twice.

**Cause.** The refusal waited for a final block only if that same gateway had an unanswered copy. Otherwise a committed entry sufficed, which a void undoes. The reason of a rejection notice had the same path.

**Fix.** Both refusals wait until the gateway's final state has the used nonce or the notice. They wait in a list of their own, so that many of them delay no other refusal.

**Tests.** `TestRefusalThatCancelsAPaymentWaitsForFinalState` and `TestPaymentWhoseNonceIsFreedByAVoidGetsItsReceipt`.

**Cost.** A payment whose nonce was taken in the open block gets its error up to one interval later, or -32002 if its timeout is shorter. The other answers of its JSON-RPC batch wait with it. An older nonce is refused as soon as before.
