# ops-37: a failed upgrade blocked its repetition and the way back

**Found by** reading the manual against `check-upgrade`. It is fixed, and was never released.

**Symptom.** The manual says to repeat `upgrade_nodes` after a failure, or to run it with the earlier program. The usual failure leaves one node down or not ready, and the check refused unless every node was ready. So both were refused exactly when they were needed.

**Fix.** The check needs a majority of ready producers. The script first restarts the nodes that are not ready, and touches no other until those are. It restarts them together, because a light gateway is not ready before its replica.

**A danger of the fix.** A workstation that cannot reach the metrics ports would take healthy nodes for down, and restart them all at once. So the check refuses a silent node that answers on its API or that another node has a link to, and the script refuses if no producer answers `/readyz`.

**Tests.** `TestRollingUpgradeNeedsOnlyAQuorumOfReadyProducers`, `TestRollingUpgradeDoesNotTakeAConnectedNodeForDown`, `TestUpgradeFirstRestartsAllNodesThatAreNotReady`.
