# api-9: a producer said "pruned" while its peers retained the block

**Found by** a model testing public bug reports.

**Symptom.** A producer with a shorter retention than its peers gave -32001 for a payment that the gateways showed as final.

**Cause.** A local "pruned" ended the query. The certificate lookup and the start of a descending page had the same mistake.

**Fix.** The peers are asked. If they do not answer, the local answer stands, unless their last inventory showed a longer retention; then the answer is -32005.

A related lead was real: `eth_getHeaderByHash` was null where the pruned index has a gap. Block hashes now share the payments' check for an absence.

**Tests.** `TestPeersAnswerForWhatOnlyThisProducerHasPruned` and `TestLostPrunedIndexGivesNoAbsenceUntilItIsCopied` in `internal/storage/archive`.

**Cost.** A pruned lookup at a producer takes a request to each peer, as it does at a gateway.
