# api-33: a sender's token gets no reason of a rejection

**Found by** a model that tested access control. **Open.**

**Symptom.** On a private node, the status of a `rejected` payment has its `reason` only for an operator. The sender learns it by sending the bytes again.

**Cause.** A rejection notice holds the hash and the reason, but no sender, so a node cannot tell whose token may read it.

**Options.** The abandoned batches have the sender, but only on some nodes and briefly, so the answer would vary. Giving the reason to every address token would disclose a lack of funds. The fix is a sender in the notice, which changes the entry format and the snapshots.

**Test.** `TestReasonOfARejection` expects the failure.
