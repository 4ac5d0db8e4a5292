# ops-48: a full stop installed a program without the chain's protocol version

**Found by** a model reading `deploy/functions.sh`. It was never released.

**Symptom.** `upgrade_nodes` refused to go back past an activation, but with `--full-stop` it installed that program everywhere and stopped the chain. The nodes then exit with `unsupported protocol version`, and lose no data.

**Cause.** The full stop skipped `zanzibar check-upgrade`, because that also demands a common message version and a ready quorum.

**Fix.** `check-upgrade --full-stop` checks only the protocol version, active or pending, and that every running node has reported. A program without that flag, such as 872b478, is refused too: it cannot open the data.
If no producer or gateway answers, it warns and passes. A refusal there would block the way back from a release that does not start, and would protect no running chain.

**Tests.** `TestFullStopUpgradeRefusesAProgramWithoutTheProtocolVersion` in `test/operations` failed before. `TestFullStopUpgradeNeedsOnlyTheProtocolVersion` has the other cases.
