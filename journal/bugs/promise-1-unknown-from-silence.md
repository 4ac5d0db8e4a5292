# promise-1: `unknown` for an accepted payment

**Found by** the third audit, then by a model testing answers and by one reviewing the code.

**Symptom.** A pause of the holder for 450 ms, or a round trip over 1 s, turned `accepted` into `unknown`.

**Cause.** Six lost probes counted as the answer "no". Two earlier fixes changed only how they were counted. A producer also published its unresolved batches after the step that acknowledged them.

**Fix.** The counting is gone. `unknown` needs the barrier of a quorum leader and two denials from after the request, and any two producers include a holder of an accepted payment. A null receipt needs only the barrier. The batches are published before the step.

A recovery copies the best chain but no abandoned batch, so a wiped holder would deny a payment that only the other holder still has. A producer whose disk was empty or not proven current therefore denies nothing until its view covers the reports of both peers. It stores that, because it may restart first.

A payment that exactly one producer is found to store gives -32005: it is not accepted, but is about to be sequenced again. That is best effort. If that producer has been silent for 250 ms and the other two deny it, it is `unknown`, which is true.

**A wrong guess.** The first test voided a committed payment. Every node then knows it from the void notice, so no producer is asked. The test now stores a payment in two solo chains.

**Checks.** The simulator, `zanzibar check` and the audit allow no `unknown` after an acceptance.

**Tests.** `TestResolveStatus`; `TestStoredPaymentIsNeverUnknown` and `TestWipedProducerDeniesNoPayment` in the simulator, with their mutations.

**Cost.** -32005 instead of `unknown` on a node that reaches only one producer, and at `/provisional` without a quorum. The producer's state record has version 2.
