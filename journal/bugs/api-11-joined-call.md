# api-11: a resend ended with the timeout of the first call

**Found by** a model testing the API under stress.

**Cause.** The second call joined a payment that the leader held for the first call's time, and shared its refusal.

**Fix.** A refusal for funds, a nonce gap or overload ends only the calls that began before the payment was forwarded. It is forwarded again for the others.

**Test.** `TestCallThatJoinsAParkedPaymentWaitsItsOwnTime`.

**Cost.** One more submission. A joined call for a gap that never closes can wait 4 s instead of 2 s.
