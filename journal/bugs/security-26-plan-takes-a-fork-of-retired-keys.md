# security-26: the recovery's plan took a fork that retired keys had certified

**Found by** the simulator, in the rewritten test of [security-18](security-18-survivor-trusts-two-gateways.md). No release had it.

**Symptom.** Two producers' keys retire at block 15, and five brokers hold the final blocks up to 20. Untrusted gateways supply a fork from block 1 in a later epoch,
with finality certificates by the retired keys. The plan refused, and with the `--accept-loss-after` that it suggested, it continued from the forged block 4.

**Cause.** A retired key stays valid for the blocks before its change, so the certificates made the fork trusted, and its epoch made it the best.

**Test.** `TestNeitherTheSurvivorNorTheRecoveryTakesABlockOfRetiredKeys` in the simulator.

**Fix** (`planner/certificates.go`).

1. A certificate of an untrusted gateway counts only if no producer's key in it is retired. A pending change then costs at most a `--trust`.
2. An entry that only gateways hold counts for nothing if it conflicts with a seal that is proven final. A seal of a producer, a broker or a backup is tried first, because a forged one can have any rank.
3. A finality certificate names no entry, so a stolen key could put a true block into entries of a higher epoch. It now vouches for no gateway's seal whose key is retired, or whose block hash another source holds.

The planner's tests are `TestCertificatesOfRetiredKeysVouchForNoFork` and `TestFinalityCertificateVouchesForNoOtherEntriesOfItsBlock`.
