# security-16: brokers that have all missed a key change confirm the retired key

**Found by** the model that fixed [security-13](security-13-two-faulty-gateways.md), from the code. It was shown in the simulator, and not on real processes.

**Symptom.** A majority of the brokers is down or cut off during a key change. From its return until the first announcement of a correct gateway, it stores and streams what one faulty gateway signs with the retired key.
A producer that has missed the change too counts those brokers as a confirmation, and takes forged entries and a false final block.

**Cause.** A key change needs no broker, so a majority of them does not prove that none was missed. Yet that majority exempted a node from the TLS signatures and the quarantine of security-13.

**Fix.** Only a quorum leader exempts a node (`linkauth/confirmation.go`).

1. A signed heartbeat holds the key digest of the leader's final chain. A broker is exempt for 5 s from a live one with its own digest and a valid TLS signature.
   The time is that of the broker's clock reading in the heartbeat, so a replay extends nothing. A healthy broker checks two TLS signatures a second, and quarantines nothing.
2. A producer that only brokers confirm needs the TLS signatures of heartbeats too. The results of recent checks are cached, because every broker's view repeats them.
3. A broker signs its answer to a relayed fetch with its TLS key, and such entries skip a producer's quarantine. So a takeover reads the log as before, also where no heartbeat names the entries.

**Failed fixes.** Every broker always kept entries in its quarantine, so each ack waited for the next heartbeat. For 150 single payments on a devnet of three cores, the median time to a receipt rose from 11 to 28 ms.
At first, step 2 also let the quarantined download from a gateway delay a solo epoch while the brokers ran. In 16 of 56 simulated takeovers over slow links, the survivor then showed no new height for over 1.5 s.

**Tests.**

| Test | Shows |
| --- | --- |
| `TestRetiredKeyMisleadsNoNodeWhenAllBrokersMissedItsChange` | Both harms, in the simulator. It fails without step 1, and without step 2. |
| `TestNoBrokerQuarantinesAnEntryDuringKeyChangesAndATakeover` | No ack waits. It fails without the digest. |
| `TestSurvivorOfTwoRevokedProducersTakesTheLogsPrefix` | It fails without step 3. |
| `TestSurvivorThatBrokersConfirmSealsOnTimeDuringALongFetch` | The second failed fix |
| `linkauth/confirmation_test.go` | Each condition of a confirmation, and the broker's signature |

**Cost.** Messages have version 17. On a healthy devnet at 50 payments/s, two runs each gave a median latency of 7.6 and 8.2 ms before, and 7.9 and 7.2 ms after.
After 5 s without a quorum leader, or while its key changes differ from the leader's, a broker acks up to 25 ms later.
A producer that has had no quorum leader for 5 s, or since its start, ignores the relayed heartbeats of a revoked TLS key even while the brokers run. It takes their entries from the log, but may report them as final only once a peer answers.
Blocks that only gateways hold then wait for both replacements, as they already did without a majority of the brokers: see [loss-36](loss-36-revocation-loses-final-blocks.md). A restart of the gateways meanwhile lost them. The fix of [loss-44](loss-44-revoked-producers-and-replaced-brokers.md) ended that wait when both peers were revoked. The offline recovery has since replaced both exemptions.
