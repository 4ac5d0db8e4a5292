# ops-38: the way back was allowed past a pending activation

**Found by** reading. It is fixed, and was never released. It needed the fix now, because the earlier program is the one that runs the check.

**Cause.** `check-upgrade` compared its program with the protocol version of the newest final block. An activation is recorded long before its height, and passed.
The script would then have given the earlier program to every gateway and broker, and failed at the first producer, which does not start with such a change stored. Those nodes exit at the activation's height.

**Fix.** A node's report has `requiredProtocolVersion`, the version that results from all recorded changes. A cancellation lowers it only once it is final.

**Tests.** `TestPendingActivationIsRequiredUntilItsCancellationIsFinal`, `TestRollingUpgradeNeedsCommonVersionsOnEveryNode`. No program with a version 3 exists, so no test runs real processes.
