# client-31: a balancer that splits batches defeated the final view

**Found by** the model that fixed [client-1](client-1-payouts-frozen-gateway.md), from the code.

**Symptom.** `RunPayouts` paid twice if the request for the view's header reached a current gateway, and the status or the listing one that claimed a quorum on the chain from before a restore.

**Cause.** A status said only how high its chain was, and the lost chain is higher. A listing said nothing about its chain.

**Fix.** A status has the `finalTimestamp` of its node, and counts only if that is at least the timestamp of the view's block. That block became final after the restore, so the lost chain is older.
Each listed payment that the journal does not know must have such a `final` status.

That left every other answer of `FinalView.Call`, and a "pruned" error. So each call now ends with a parameter that names the view's block, and a node refuses any read with -32005 unless that block is final there.

**Rejected.** An HTTP header, or one more member of the request: a balancer that splits batches builds new requests, and keeps only the method and the parameters.

**Tests.** `TestViewCallInASplitBatchIsAnsweredFromItsChain`, the other two in `client/splitbatch_test.go`, and `TestReadWithAConditionIsAnsweredOnlyOnThatChain` in `internal/api/walletapi`.

**Cost.** One more field in a status, one more call per unknown payment, and one more request per view. The SDK cannot check a node of an earlier release, which refuses the parameter.
A node that has pruned the view's block compares only the timestamp.
