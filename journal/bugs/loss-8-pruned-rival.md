# loss-8: an abandoned payment was dropped without a rejection

**Found by** a model testing producers.

**Symptom.** With a retention, a producer returned with an abandoned payment whose nonce a rival had used in a block that was since pruned. The payment got no rejection and read `unknown`.

**Cause.** `handleUsedNonce` dropped every abandoned payment older than the retention, because the payment itself might have used the nonce. The rule predates the pruned index. The lookup just before it had already proved the opposite.

**Fix.** The payment is dropped only if the lookup reports a gap in the pruned index. A returning producer has such a gap until it has copied the index, and reports it whenever its peers do not answer, so the lookup is repeated 32 times, 250 ms apart.

**Test.** `TestAbandonedPaymentThatThePrunedIndexLacksIsRejected` in `internal/gateway`.

**Cost.** Where no producer has the index, as after pruning by v0.1.0, such a payment is dropped 8 s later than before.
