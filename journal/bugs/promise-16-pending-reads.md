# promise-16: `pending` included payments that were not accepted

**Found by** reading the documented limits.

**Cause.** A view shows a seal that stays uncommitted, and `pending` read the head of that view.

**Fix.** A view records its committed prefix, and `pending` on the default path reads that.

**Tests.** `TestPendingOmitsThePaymentsOfAProvisionalBlock`, `TestPaymentIsAcceptedOnlyIfItWasCommitted`.

**Cost.** None.
