# client-43: after a restore, a journal begun by d2651fa spent the nonces of lost payments

**Found by** a model testing the fix of client-42. That of client-30 caused it.

**Symptom.** The run cancelled the nonces of another program's lost payments, which could then never be sent again, and returned nil. Nobody was paid twice.

**Cause.** client-42 compares the final nonce with the accounted one, which never advances in a journal without a tag.

**Fix.** Such a journal cancels a gap only if a final payment has reserved its first nonce. Otherwise it fails with `ErrChainReplaced`.

**Test.** `TestJournalWithoutATagLeavesTheNoncesOfLostPaymentsFree` in `client`, which failed without the fix.

**Cost.** The error comes after the wait of 10 blocks.
