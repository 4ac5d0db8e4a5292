# client-40: cast could not decode the reserving payment of a payout run

**Found by** a model testing the SDK's fixes. The fix of [client-30](client-30-concurrent-copies.md) caused it.

**Symptom.** For the first of several added payouts, `cast decode-transaction` gave "overflow", and `cast tx --raw` panicked.

**Cause.** Its tip and fee cap had 26 bytes. The chain allows 32, but alloy holds a fee in 16.

**Fix.** The tip has 16 bytes: a marker of 1, a count of 4, 4 random ones, and 7 for the usual tip.

**Test.** `TestFeesOfAReservingPaymentFitIn128Bits` in `client`.

**Cost.** Two copies that race with the same first payout and count sign the same first payment once in 2³² races, instead of 2⁶⁴.
