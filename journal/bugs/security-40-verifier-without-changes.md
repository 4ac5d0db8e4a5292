# security-40: a verifier went on without the list of key changes

**Found by** a model reading the manual.

**Symptom.** If no gateway sent the list within 2 s, `ProvePayment`, `provePayment` and `zanzibar verify` accepted retired keys. The exports asked for the list only after a failure, and went on without it.

**Cause.** [security-22](security-22-retired-keys-and-chain-id.md) chose that, because a liar can as well send an empty list. But the verdict then rested on no list at all, and its caller could not tell.

**Fix.** All refuse, and name the cause. An export waits for the list before it checks a signature, and asks three nodes too.

**Failed attempt.** The first version stopped the proofs of final payments without a quorum, as `TestProofThatOnlyAGatewayHoldsReachesEveryNode` showed. `zanzibar_getConfigChanges` now takes a block number. A node on which that block is final has every change that applies to it, and answers alone.

**What remains.** An offline check knows only the changes that it is given, and a verifier whose every source lies gets a short list. No signature can show that a later change is absent.

**Tests.** `TestProvePaymentRefusesWithoutTheListOfChanges`, `TestFinalBlockGetsItsListOfChangesWithoutAQuorum`, `TestKeyChanges`, `TestListingAtProvisionalNeedsAQuorumToReachTheHead`, and the TypeScript test of retired keys.

**Cost.** Without a quorum, a preconfirmation of a block that is not final cannot be verified online. An export makes three more calls in five blocks.
