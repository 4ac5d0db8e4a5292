# ops-58: `restart_nodes` installed a program that could not join

**Found by** a model following the upgrade steps of the changelog on a deployment of 872b478. It is fixed.

**Cause.** `restart_nodes` and `upgrade_nodes` both install `./zanzibar`, and only the second ran `check-upgrade`. The restarted producer migrated its data, so it could not go back either.

**Fix.** `restart_nodes` stages the program on all of its nodes first, and runs `check-upgrade` if any has another one installed. With the installed program it needs no quorum, as before.
`install_program`, and so `install_node`, has the same check if a node runs on that machine, because its next restart would take the new program.

**Test.** `TestUpgradeAcrossMessageVersionsKeepsEveryConfirmedPayment`.
