# promise-22: an invalid payment that was in flight at a takeover hung until its timeout

**Found by** a model testing the core.

**Symptom.** The leader was killed while it had an unfunded payment, or one with a nonce gap. Its successor refused the payment, and the call still waited for its whole timeout, and ended with -32002.

**Cause.** A refusal is no verdict while another copy is unanswered, and the dead leader never answers.

**Fix.** The call ends with -32002 at the first such refusal that comes 2 s or more after the payment was forwarded. The resend that this error asks for gets the validation error.

**Why the first call cannot get it.** Let a funding and a spend reach the leader, which stores both and dies before it sends them on. The spend reaches the successor first and is refused. The old leader returns and submits both, and the spend executes.
The gateway sees the same as for a payment that was never funded, even if it knows that the leader's process has ended. A validation error would make a stock client report a failure for a payment that executes.

**Test.** `TestInvalidPaymentOfALostLeaderDoesNotWaitForItsTimeout` in the simulator.

**Cost.** None.
