# security-18: the survivor of two lost disks trusts two gateways

**Found by** the model that fixed [loss-36](loss-36-revocation-loses-final-blocks.md), from the code. It is what remains of [security-13](security-13-two-faulty-gateways.md). It was shown only on the package, and the last section closes it.

**Symptom.** Both peers of a producer have lost their disks, a majority of the brokers is down, and the producer has missed a key change. Two faulty gateways with the retired key can then make it take forged blocks.

**Cause.** Such a producer needs no TLS signature on a relayed heartbeat.

**Why no fix exists.** In one run, honest gateways relay final blocks of a lost producer whose TLS key the operator has revoked. In another, faulty gateways relay blocks that the thief of that machine has signed, with the same two keys.
The survivor has the same disk and CA file in both, and no other producer or broker majority to ask. Refusing was tried, and loses final payments in the first run, which has no attacker: that is loss-36.
Only the operator can tell the runs apart, so the procedure says to stop the gateways that may be compromised.

**Test.** `TestSurvivorOfTwoLostDisksBelievesNoRetiredKey` in `internal/protocol/linkauth` is expected to fail.

## Closed by the offline recovery

The argument above holds only for a running survivor that must take the blocks. It need not: `zanzibar recover` does, with the published list of changes. The exemption is deleted, and the test is a regular one.
`TestNeitherTheSurvivorNorTheRecoveryTakesABlockOfRetiredKeys` in the simulator gives the forged chain to both, and found [security-26](security-26-plan-takes-a-fork-of-retired-keys.md).
