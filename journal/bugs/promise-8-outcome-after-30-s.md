# promise-8: an outcome took over 30 s although a quorum ran

**Found by** the audits, and by a model testing answers.

**Symptom.** A solo producer accepted a payment and was down for 33 s. The other two sealed throughout, and the payment had no outcome until it returned.

**Cause.** Only that producer had the payment.

**Fix.** That of [loss-9](loss-9-accepted-on-two-disks.md): every quorum includes a producer that stores an accepted payment, and submits it again.

**Checks.** In all three checkers an abandoned seal stopped the clock. Each now also requires the lasting outcome within 30 s, counting only time in which blocks became final at most two intervals apart. `zanzibar check` and the audit also compare each preconfirmation with the provisional blocks of its height,
and refuse a void if no fault kept a producer from the log. They judge a provisional block only if a poll returned a mark for its height, because its producer may have been out of reach.

**Tests.** The doctored histories of `internal/tools/checker`, and three corruptions of the audit's record.

**Cost.** That of loss-9.
