# api-25: `zanzibar_getPreconfirmation` gave null where the certificate was pruned

**Found by** two models, one testing the operator's tools and one checking a record. Each saw null for a preconfirmed payment in random runs with a retention or lost disks, and neither could repeat it with a short script. The second named this cause, so the link to their runs is inferred.

**Symptom.** One producer retains the block but never got its certificate, and the others have pruned it. The answer was null, which means that the payment was never preconfirmed.

**Cause.** The lookup for clients shared a rule with the copying between producers, for which a peer that has pruned a block has nothing more to give.

**Fix.** A client gets -32001 unless every producer retains the block. A first fix missed the producer that has pruned it itself. `zanzibar_getPaymentProof` still gives the finality proof.

**Test.** `TestProducerThatMissedACertificateProvesNoAbsenceBesideOneThatPrunedIt` in `internal/storage/archive`, which failed without the fix.

**Cost.** If the retentions differ, a payment that was never preconfirmed gives -32001 too, once the shortest has passed.
