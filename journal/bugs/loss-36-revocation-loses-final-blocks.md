# loss-36: revoking the TLS keys of two lost producers loses final blocks

**Found by** a model testing the fix of [security-13](security-13-two-faulty-gateways.md), which caused it. No release had it.

**Symptom.** A producer is down for 3 s. Then both others and a majority of the brokers are lost, and the operator revokes the lost producers' TLS keys, or their certificates expire.
The survivor seals a fork below the final blocks that the gateways hold, and "Two producers lost for good" makes that fork final.

**Cause.** Only the lost producers' heartbeats name those blocks. The survivor checked their TLS signatures against the present time and revocations, so no entry left its quarantine.

**Fix.**

1. An expiry does not count for a signed statement (`transport/signature.go`). A renewal keeps the key, so an expiry retires none.
2. A producer needs no TLS signature once both peers have shown the recovery flag, until one of them votes (`linkauth/confirmation.go`). The procedure reaches that state in step 2, before any flag is cleared.
3. The procedure says when to revoke, and step 3 waits for the gateways' final height.

A survivor that refuses to vote until an operator withdraws the revocation was considered. It ends in the same trust in the gateways, after one more manual step.

**Tests.** `TestSurvivorOfTwoRevokedProducersTakesTheirFinalBlocks` in the simulator, `TestProducerNeedsNoTLSSignatureOnlyWhileBothPeersHaveLostTheirDisks` and
`TestStatementOfAnExpiredCertificateVerifiesUntilItsKeyIsRevoked`. Each fails without the fix. On real processes, the finder's script keeps 23 of 23 final payments after a revocation with 0 or 2 brokers, and after an expiry.

**Cost.** During that procedure the survivor trusts two gateways: see [security-18](security-18-survivor-trusts-two-gateways.md). If the revocation comes first, the survivor voids the provisional blocks that it seals before both replacements run.
The TLS key of a stolen machine must be revoked even if its certificate has expired.

## Replaced by the offline recovery

The running survivor decides nothing any more: `zanzibar recover` reads the disks and the gateways offline. Step 2 of the fix is deleted, so a survivor beside two empty producers seals a provisional fork, which the plan abandons.
`TestRecoveryKeepsTheBlocksThatOnlyGatewaysHold` replaces the simulator's test, and needs no `--trust`, because the gateways hold the finality certificates.
