# client-70: a payer who followed "pay it with a new journal" could pay twice

**Found by** a model testing payouts with a retention and a restore.

**Cause.** The advice closed neither the old journal nor its signed payments. A receiver could send a lost payment again whose nonce the new journal had left unused. And the old journal paid its rows once the retention was raised.

**Fix.** While a signed or reserved nonce is unused, the error names it, and asks for it to be used first. Only then does it speak of a new journal, and it says never to run the old one again.
A mark that closes the old journal was not built: it would not reach the copies, and raising the retention is a safe way to continue as long as no new journal has paid. So the second case rests on the payer following the message.

**Tests.** `TestPayoutThatARestoreLostIsNotReportedAsPaidAfterPruning` and `TestRunAfterPruningReportsWhatAKilledRunHasPaid` in `client` failed without the fix. **Cost:** one more step for the payer.
