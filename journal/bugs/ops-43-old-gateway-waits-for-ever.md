# ops-43: an earlier release on a gateway waited for ever after an activation

**Found by** `TestRollingUpgradeFromTheBase`, in one run of three: it depends on whether the producers' snapshot is already of the new version.

**Cause.** The archive client joined the failures of the producers as text, so no caller recognized `ErrUnsupportedProtocolVersion`. A light gateway asked for a snapshot every 100 ms, and was never ready.
A gateway with a ledger did the same, until a producer happened to append through it. Its `Restore` would also have returned the error to a caller that dropped it. No answer was wrong.

**Fix.** The client keeps that error, and both kinds of gateway exit with it. `TestSnapshotOfAnUnsupportedVersionKeepsItsError` failed before.
