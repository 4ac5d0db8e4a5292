# ops-46: an upgrade went on after a broker or a gateway was lost

**Found by** a model reading `deploy/functions.sh`.

**Symptom.** `upgrade_nodes` and `restart_nodes` restarted the last ready gateway with a ledger, or the third ready broker of five, if another node had failed since the first check.
A release that failed some time after its start reached every role, and `upgrade_nodes` exited 0. No data was lost.

**Cause.** Only the producers were checked between restarts.

**Fix.** Before each restart, `check_other_nodes` requires a ready majority of the other producers or brokers, or another ready gateway with a ledger. A broker or gateway that is not ready may always restart,
and so may one without a spare, such as the only replica. `upgrade_nodes` also waits for all nodes after each role.

**Refused.** A check of all nodes before each restart: 300 gateways would take 90,000 requests.

**Tests.** `TestUpgradeStopsAfterANodeIsLost` and `TestRestartIsRefusedOnlyIfTheClusterNeedsTheNode` in `test/operations` failed before.
