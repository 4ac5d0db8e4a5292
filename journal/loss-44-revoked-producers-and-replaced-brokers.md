# loss-44: after an early revocation, the gateways' final blocks wait in their memory

**Found by** a model testing the fix of [security-16](security-16-brokers-confirm-a-retired-key.md), which caused it. It is open.

**Symptom.** A producer is down for 3.5 s. Both others and the brokers lose their disks, and the operator revokes the two TLS keys before the survivor starts. The survivor then takes the gateways' final blocks only once both replacements run.
If all gateways restart before that, those blocks are lost: 0 of 108 payments were kept, and all before that fix. Without the revocation, or without the restart, all are kept.

**Cause.** Only heartbeats of the revoked producers name those blocks. A majority of the brokers no longer exempts a producer from their TLS signatures.

**Why the survivor cannot decide.** The survivor hears no producer, the brokers confirm its keys, and a gateway relays a heartbeat whose TLS key is revoked. In this bug that heartbeat is honest.
In security-16 the survivor and the brokers have missed a key change, and the thief of that machine has signed it. The survivor's inputs are the same, so only the operator can tell, by the order of the revocation or by starting both replacements.

**Why the fix stays.** security-16 lets a thief forge final blocks. This bug needs the loss of every disk that held the blocks, a restart of every gateway, and two departures from the procedure, which now warns of both.

**Not tried.** The survivor could store its quarantine until the replacements run, or take the operator's word through a new command. The first needs a new stored format for unverified entries.

**Test.** `TestSurvivorOfTwoRevokedProducersReadsTheGatewaysAtOnce` in the simulator passes without the revocation, and is expected to fail with it.
