# client-17: `ProvePayment` returned no memo

**Found by:** A model testing the clients.

**Cause.** The field was never set.

**Fix.** It is copied from the signed transaction.

**Test.** `TestProvenPaymentHasItsMemo`.

**Cost.** None.
