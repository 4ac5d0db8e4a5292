# promise-2: a resend of an accepted payment got -32000

**Found by** a model testing answers.

**Symptom.** The solo side of a partition accepted a payment and its funding. The other side called the same bytes unfunded, and they executed later.

**Cause.** A solo producer could accept what the quorum had never seen.

**Fix.** It no longer can: see [loss-9](loss-9-accepted-on-two-disks.md). A node that saw the payment committed before a void treats a resend as accepted, whatever the leader says about funds or the nonce. The documents say that such a refusal is a verdict on one call, and that only a used nonce or a rejection cancels signed bytes.

**Tests.** `TestSoloProducerAcceptsNoPayment` and `TestResendOfAVoidedPaymentIsNotRefused` in the simulator.

**Cost.** That of loss-9.
