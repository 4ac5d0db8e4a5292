# Upgrading one node at a time

**Problem.** `upgrade_nodes` stopped the chain. Links now negotiate a message version, and SIGTERM already makes a leader hand over, so the restarts themselves needed nothing new. The question was how the script knows that a rolling upgrade is possible.

| Option | Verdict |
| --- | --- |
| The operator reads the changelog and picks a function | That was the manual's step. A mistake leaves a node that connects to nobody, and a script that waits 10 minutes for it. |
| Fall back to a full stop if the versions differ | Rejected. An operator who expects no stop would get one at a time that nobody chose. |
| The new program compares its versions with those that every node reports, and refuses | Chosen: `zanzibar check-upgrade`. The refusal names `--full-stop`. The same check refuses to go back past an activated protocol version. |

The archive protocol is not negotiated, so the check requires the same one. A release that serves two must widen it.

**Result.** `TestRollingUpgradeAndItsRollbackInterruptNoPayment` upgrades 11 nodes to a build with a later message version and back, at 100 payments/s on four busy cores. The longest pauses of three runs were 230, 211 and 126 ms.

**Limits.** Both builds of the test encode the same bytes, because only one message version exists. Its clients retry at another gateway themselves, with no load balancer.
