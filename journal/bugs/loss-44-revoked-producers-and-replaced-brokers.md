# loss-44: after an early revocation, the survivor ignores the gateways' blocks

**Found by** a model testing the fix of [security-16](security-16-brokers-confirm-a-retired-key.md), which caused it. No release had it. It is fixed for two revocations, and open for one.

**Symptom.** A producer is down for 3.5 s. Both others and the brokers lose their disks, and the operator revokes the two TLS keys before the survivor starts. The survivor then takes the gateways' final blocks only once both replacements run.
If all gateways restart before that, those blocks are lost: 0 of 108 payments were kept. A survivor that lacks only the open block seals it empty, and loses its preconfirmations without any restart.

**Cause.** Only heartbeats of the revoked producers name those blocks. A majority of the brokers no longer exempted a producer from their TLS signatures.

**Fix.** The revocation of both peers is the operator's statement that both machines are lost. `init revoke` writes its time into `ca.crt`. A producer accepts heartbeats with those keys while all of these hold (`linkauth/confirmation.go`):

1. Both revocations are newer than its final block, less 60 s for the operator's clock. One without a time, or with a future one, counts as old.
2. Neither peer has shown itself as a voter since the producer has known of that peer's revocation.
3. A majority of the brokers confirms its keys, or knows no key change at all.
4. It has no recovery flag. On an empty disk, every revocation would be newer than the final block.

The heartbeat still needs its producer's TLS signature, and a key that was revoked earlier stays refused.

**A gap in the first fix.** It required the brokers to confirm the keys. Brokers on new disks learn no earlier key change, because two of the three producers that attest it are revoked, so any such change disabled it: a second tester kept 0 of 132 final payments.
That script now keeps 150 of 150, and `TestBrokersWithoutAKeyChangeKnowNoNewerKeysButConfirmNone` shows the count. The simulator does not reproduce this, because its new brokers did learn the change.
They did not know that its height had passed, so the survivor caught up only after 1.2 s, and the views stood still for 1.55 s, as in [promise-11](promise-11-greatest-height.md). That scenario was not kept.

**Rejected.** A stored quarantine needs a new format, and would not save the preconfirmations.

**Tests.** `TestSurvivorOfTwoRevokedProducersReadsTheGatewaysAtOnce` in the simulator failed before. `TestRevokedKeyCountsOnlyAfterTheLossOfBothPeers` checks each condition, and `TestRevocationAppliesOnlyToALaterCutoffUnlessItsTimeIsInvalid` the file.
On real processes, the finder's script keeps 148 of 148 final payments and 28 of 28 preconfirmed ones.

**Cost.** `ca.crt` has a new PEM header, which earlier releases ignore. No message changes.
While the conditions hold, the thief of one of the two machines can mislead the survivor through a faulty gateway, if the brokers know no change of that signing key. The procedure reaches that trust anyway in step 2: see [security-18](security-18-survivor-trusts-two-gateways.md).
If only one key is revoked, or no majority of the brokers runs, the survivor still waits for both replacements, as in [loss-36](loss-36-revocation-loses-final-blocks.md).

**What remains.** With one revocation, the survivor's inputs are those of security-16: it hears no producer, the brokers confirm its keys, and a gateway relays a heartbeat of the revoked machine.
Here that heartbeat is honest, and there a thief has signed it. So no rule of the survivor can fix both, and the forgery is the greater harm. `TestSurvivorOfOneRevokedProducerReadsTheGatewaysAtOnce` is expected to fail.
A revocation whose time is in the future also counts as old until then, so a fast clock on the operator's machine has the same effect. A tolerance for that was not tried.

## Closed by the offline recovery

The running survivor decides nothing any more: `zanzibar recover` reads the disks and the gateways offline. It consults no revocation, so the cutoff and the times in `ca.crt` are deleted. A file with such a time still loads.
`TestRecoveryKeepsTheBlocksThatOnlyGatewaysHold` replaces the simulator's tests, with none, one and two revocations. Blocks that only gateways hold are still lost if all gateways restart before `collect`.
On real processes, `TestRecoverKeepsWhatOnlyTheGatewaysHold` checks the result of [the command](../recovery-command.md).
