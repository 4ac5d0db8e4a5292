# api-1: a final receipt has the wrong fee

**Found by** a model testing fee changes, just as a partition healed.

**Cause.** A peer's history supplied the final record, and `getSchedule` priced it with the changes of the view's tail, which was a solo fork. Its test for "too far ahead" also used the tail's height.

**Fix.** A final record uses only final changes, and is refused if it lies 10 blocks or more past the view's final block. Receipts, transactions, listings and finality proofs share that function. The receipt of `eth_sendRawTransactionSync` had its own copy without any test, and now uses it too. It answers -32002 there, because the payment has executed.

**Test.** `TestFinalPaymentIsNotPricedByASoloFork`. **Cost:** -32005 for such a receipt until the node has caught up.
