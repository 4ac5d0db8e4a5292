# client-31: a balancer that splits batches defeated the final view

**Found by** the model that fixed [client-1](client-1-payouts-frozen-gateway.md), from the code.

**Symptom.** `RunPayouts` paid twice if the request for the view's header reached a current gateway, and the status or the listing one that claimed a quorum on the chain from before a restore.

**Cause.** A status said only how high its chain was, and the lost chain is higher. A listing said nothing about its chain.

**Fix.** A status has the `finalTimestamp` of its node, and counts only if that is at least the timestamp of the view's block. That block became final after the restore, so the lost chain is older.
Each listed payment that the journal does not know must have such a `final` status.

**Tests.** `TestStatusFromBeforeARestoreInASplitBatchPaysNobodyTwice`, `TestListingFromBeforeARestoreInASplitBatchPaysNobodyTwice`, and a new case of `runBehindBalancers`, in `client`.

**Cost.** One more field in a status, and one more call per unknown payment. The SDK cannot check a node of an earlier release, which omits the field.

**What remains.** Any other answer of `FinalView.Call`, and a "pruned" error, names no chain. Each method would need a field or a parameter of its own, also Ethereum's.
`TestViewCallInASplitBatchIsAnsweredFromItsChain` is expected to fail. It takes a gateway that claims a quorum which it lacks: a real one refuses once its probes go unanswered.
