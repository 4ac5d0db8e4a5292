# loss-35: after an upgrade, `wait_for_history` did not cover the proofs that an earlier replacement lacked

**Found by** a model testing the operator's tools.

**Symptom.** Two disks were replaced under an earlier release, and the third soon after the upgrade. The older payments lost their preconfirmations.

**Cause.** Only a disk that this version saw as replaced compared its proofs with the peers before the scrub did.

**Fix.** The first start on an archive that this version has not verified begins that comparison too.

**Test.** `TestFirstStartAfterAnUpgradeComparesTheProofs` in `internal/storage/archive`.

**Cost.** After the upgrade, `zanzibar_producer_missing_blocks` is above 0 until both peers have been compared.
