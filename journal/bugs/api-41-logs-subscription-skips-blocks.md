# api-41: a `logs` subscription omitted blocks

**Found by** a model testing gateways. **Fixed.**

**Symptom.** A subscription that began while its gateway was cut off for 2 s stayed open, and lacked the logs of two blocks of later payments.

**Cause.** It shared the fix of api-5: a stream that starts on a stale view skips to the head of the first fresh one. That suits headers, but loses logs.

**Fix.** A `logs` stream always starts after the held view. A node that has been stale for over 3 s, or knows that it is behind, refuses the subscription with -32005, because it would deliver old logs as new ones.

**Tests.** `TestLogsSubscriptionThatStartsInABriefOutageOmitsNoBlock`, `TestLogsSubscriptionIsRefusedOnAnOldView`. Both failed first. **Cost:** that refusal.
