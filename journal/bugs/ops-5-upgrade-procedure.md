# ops-5: no procedure for an upgrade that changes the messages

**Found by** a model comparing the documents.

**Symptom.** The changelog said to upgrade all nodes together. The only procedure, `restart_nodes`, goes one node at a time, and stops at the first, which cannot connect to the others.

**Fix.** `upgrade_nodes` in `deploy/functions.sh` first runs the new program on every machine. It then installs it, stops all nodes, gateways first, and starts them.

**Refused.** An upgrade in two halves would keep blocks coming. But the halves are a partition: one seals provisional blocks that the other abandons, with void marks, and an upgraded
producer needs both peers' answers before it votes anyway.

**Test.** `TestUpgradeAcrossMessageVersionsKeepsEveryConfirmedPayment` in `test/operations` runs the function under payments, with stubs for ssh, sudo and systemctl. In CI it starts from this
source with the previous message version. It also passed from the program of d2651fa, whose data directories `test/compatibility` now holds.

**Cost.** No block is sealed while the producers restart.
