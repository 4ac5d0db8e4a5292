# api-44: a receiver got 4100 for its own payment

**Found by** a model testing gateways. **Fixed.**

**Symptom.** For 3 s after a partition, the receiver of an envelope's second call could not read the transaction.

**Cause.** A payment without a position comes from a producer as signed bytes, without effects. The access check then knew only the sender and the first call's target. The same held for the receiver of an asset, a spender, a payee and a sponsor.

**Fix.** `addSignedEffects` derives the parties from the signed calls. Each sees the redacted transaction, with its own call.

**Test.** `TestEachPartyReadsAPaymentThatHasNoPosition` failed first. **Cost:** two signature checks when another party reads a sponsored payment in that state.
