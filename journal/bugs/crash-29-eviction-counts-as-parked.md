# crash-29: an evicted payment counted as parked for 2 s

**Found by** a model, from the code, as a lead. It was shown only on the package.

**Symptom.** If an earlier copy was unanswered, a gateway sent a payment that the leader had evicted again only 1 to 2 s later, so its call could time out. No answer was wrong.

**Cause.** An eviction had the same code as the refusal of a copy that a signature queue sheds, after which the parked copy remains.

**Fix.** The refusal says that it is an eviction, and the gateway then forgets the report. The backoff of a shed copy still applies, or a full table would get a copy after each refusal.

**Test.** `TestEvictedPaymentIsSentAgainWithTheBackoffOfAShedCopy`.

**Cost.** One more byte in a refusal.
