# security-13: two faulty gateways confirm a retired key

**Found by** the model that fixed [security-2](security-2-retired-keys.md), from the code. It is open.

**Symptom.** A producer or a broker that has missed a key change, and reaches no node that knows it, admits an entry with the retired key if two gateways report its old key digest.

**Cause.** Two gateways count as a confirmation of a node's keys, and a digest is no secret.

**Failed fix.** Removing that confirmation closes the hole, and 36 scenarios of the log, voids and solo chains still passed. Two new ones, with ordinary faults only, failed:

| Fault | Without the gateways' confirmation | Test |
| --- | --- | --- |
| A producer starts while its peers and the brokers are down | It refuses the final blocks that the gateways hold, and seals a fork below them. "Two producers lost for good" would then make that fork final. | `TestGatewaysConfirmTheKeysOfASurvivorThatStartsWithTheLogDown` |
| The brokers are cut from each other | Preconfirmations stop within 7 s | `TestGatewaysConfirmTheKeysOfBrokersThatAreCutFromEachOther` |

So it was not kept. A node that reaches only gateways sees the same messages whether they are honest and no key has changed, or faulty and one has. A higher count of gateways only moves the limit.

**Test.** `TestTwoFaultyGatewaysMisleadNoNodeThatMissedAChange` in `internal/protocol/linkauth` is expected to fail.
