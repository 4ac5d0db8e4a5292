# api-10: sends answered 1.5 s after their timeout

**Found by** a model testing the API under stress.

**Cause.** The leader held a payment until the call's timeout, so the call got 1.5 s more for the refusal to arrive.

**Fix.** The leader releases the payment 200 ms earlier, and the call ends at its timeout. A timeout below 400 ms counts as 400 ms until the payment is accepted or refused, or short calls would all end with -32002.

**Tests.** `TestUnansweredCallEndsAtItsTimeout`. The simulator allows every call 100 ms past its timeout, where it allowed 1.6 s.

**Cost.** A nonce gap must close 200 ms sooner. If its refusal takes longer than that, the call gets -32002 instead of error 6.
