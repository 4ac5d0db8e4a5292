# security-13: two faulty gateways confirm a retired key

**Found by** the model that fixed [security-2](security-2-retired-keys.md), from the code. It is open. The thief can no longer spend, but can still stop the chain.

**Symptom.** A producer or a broker that has missed a key change, and reaches no node that knows it, admits an entry with the retired key if two gateways report its old key digest.

**Cause.** Two gateways count as a confirmation of a node's keys, and a digest is no secret.

**Why no signing key can fix it.** Take a producer that starts while its peers and the brokers are down. In one run no key has changed, and two honest gateways relay blocks that are final.
In another, a key has retired, and two faulty gateways relay blocks that its thief has signed. The producer has the same disk and gets the same kind of message, with equally valid signatures.
In the first run it must build on those blocks and report them as final, so it does in the second. More gateways or more signatures only move the limit.
Signing the stream with the producers' TLS keys too would separate the runs, since those are revoked outside the chain. That was not built.

**Failed fixes.** Each closed a part of the hole, and failed with ordinary faults only:

| Attempt | Fault | Result | Test |
| --- | --- | --- | --- |
| No confirmation by gateways | The start above | The producer seals a fork below the final blocks. "Two producers lost for good" would make it final. | `TestGatewaysConfirmTheKeysOfASurvivorThatStartsWithTheLogDown` |
| The same | The brokers are cut from each other | Preconfirmations stop within 7 s | `TestGatewaysConfirmTheKeysOfBrokersThatAreCutFromEachOther` |
| Gateways confirm entries, but no final position | The start above | The producer does not report as final the blocks that the gateways do | The first one |

**Bound.** A producer that only gateways confirm now treats their entries as unconfirmed.

| The thief | Now | Test |
| --- | --- | --- |
| Spends from another account | No: the producer recovers each sender before it stores a batch | `TestProducerThatOnlyGatewaysConfirmTakesNoForgedPayment` |
| Has a forged payment resubmitted | No | `TestAbandonedBatchOfDoubtfulOriginHasItsSendersChecked` |
| Gets a vote, which could outrank a committed block in the next election | No | `TestTwoFaultyGatewaysWithARetiredKeyGetNoVote` |
| Makes that producer announce a false committed or final position | Yes, seen in the simulator. Its peers believe it, which by the code can stop finality. | |
| Ends that producer with a batch that no ledger can execute | Yes, seen in the simulator | |

A misled broker stores the entries, and streams them to the gateways that follow it. No producer that knows the change takes them.

**Test.** `TestTwoFaultyGatewaysMisleadNoNodeThatMissedAChange` in `internal/protocol/linkauth` is expected to fail.

**Cost.** A producer that has heard no quorum leader and no broker majority for 5 s takes payments from gateways only as fast as one core recovers their senders.
