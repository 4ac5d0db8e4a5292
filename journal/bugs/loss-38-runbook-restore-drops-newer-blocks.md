# loss-38: the runbook's advice for a lost only copy dropped the newer blocks

**Found by** a model testing the fix of loss-31, which added that advice.

**Symptom.** The only producer without a retention had lost one block. The operator restored an older backup on it, as the runbook allowed, and deleted `data.old`. That recovered 1 block and lost 42, with all metrics at 0.

**Cause.** The restored disk lacks the blocks between the backup and its peers' retention, and counts them as pruned. The advice named no producer.

**Fix.** The procedure restores the backup on another producer, and any restore keeps `data.old` if no peer retains the missing blocks.

**Test.** None, as only the procedure changed. The finder ran the new order on real processes, and it kept every block and proof.

**Cost.** Two more restarts of a peer.
