# promise-15: one broker without its key delayed preconfirmations

**Found by** a model testing key changes. 30% of the preconfirmations took over 100 ms.

**Cause.** The broker sent acks with a zero signature. A gateway checks none, counted it toward the majority, and dropped the valid acks after it. The leader had to resend.

**Fix.** A broker sends no ack, view or refusal that it cannot sign.

**Test.** `TestBrokerWithoutItsKeySendsNothingUnsignedAndSaysSo`.

**Cost.** None.
