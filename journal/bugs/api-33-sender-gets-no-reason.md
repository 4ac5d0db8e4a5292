# api-33: a sender's token gets no reason of a rejection

**Found by** a model that tested access control. **Fixed** from protocol version 2 on.

**Symptom.** On a private node, the status of a `rejected` payment has its `reason` only for an operator. The sender learns it by sending the bytes again.

**Cause.** A rejection notice holds the hash and the reason, but no sender, so a node cannot tell whose token may read it.

**Options.** The abandoned batches have the sender, but only on some nodes and briefly, so the answer would vary. Giving the reason to every address token would disclose a lack of funds. The fix is a sender in the notice, which changes the entry format and the snapshots.

**Fix.** A rejection notice names the sender, and the status gives the reason to a token that covers it. A notice of protocol version 1 has no sender, so its reason stays the operator's.

**Test.** `TestReasonOfARejection`, which expected the failure before.
