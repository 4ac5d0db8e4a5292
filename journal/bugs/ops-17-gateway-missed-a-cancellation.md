# ops-17: a gateway that had missed a cancellation recorded the cancelled change again

**Found by** a model following a tester's lead, on real processes.

**Symptom.** A mistaken fee account for block 70 was cancelled by a change for block 40, while one of two gateways was down. After "All producers lost", the gateways started at block 34.
The one that had been down recorded the first change again, `zanzibar change submit` failed on the second, and block 71 paid the mistaken account. With the gateways started at block 7, both changes were recorded.

**Cause.** The check of [promise-28](promise-28-cancelled-change-returns.md) needs the cancellation, which that gateway never saw. The chain is then the same as from a backup between the two records.

**Fix.** Step 1 of the procedure deletes such a gateway's list. In a run that did so, the mistaken change was not recorded.

**Why not in the gateway.** It has the same inputs as a gateway that ran until the producers were lost, with a change that was pending and never cancelled. Holding that change back would keep a retired key in use, which is [loss-17](loss-17-restore-undoes-key-changes.md).

**Test.** None, as only the procedure changed.

**Cost.** One more step for an operator who has cancelled a change.
