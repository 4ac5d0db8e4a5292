# security-13: two faulty gateways confirm a retired key

**Found by** the model that fixed [security-2](security-2-retired-keys.md), from the code.

**Symptom.** A producer or a broker that has missed a key change, and reaches no node that knows it, admits an entry with the retired key if two gateways report its old key digest.
In the simulator, a batch that no ledger can execute ended such a producer, and a forged heartbeat made it announce a false final block to its peers.

**Cause.** Two gateways count as a confirmation of a node's keys, and a digest is no secret.

**Why no signing key can fix it.** Take a producer that starts while its peers and the brokers are down. In one run no key has changed, and two honest gateways relay blocks that are final.
In another, a key has retired, and two faulty gateways relay blocks that its thief has signed. The producer has the same disk and gets the same kind of message, with equally valid signatures.
In the first run it must build on those blocks and report them as final, so it does in the second. More gateways or more signatures only move the limit.

**Fix.** The producers' TLS keys separate the runs, since those are revoked outside the chain. A thief whose TLS key is still valid needs no gateway: it can connect as a producer.

1. A producer also signs each signed heartbeat, and each attestation, with its TLS key.
2. A node that only gateways confirm believes neither without that signature (`linkauth/confirmation.go`).
3. It keeps relayed entries in a quarantine until such a heartbeat names them or a descendant (`entrytree/quarantine.go`). So no forged entry is stored, executed, acknowledged or passed on.
4. The report of a certificate to a waiting gateway is now signed too, and a gateway also offers the newest heartbeat whose entries it holds. Otherwise a survivor would void the newest preconfirmations.

**Failed fixes.** Each failed with ordinary faults only:

| Attempt | Fault | Result | Test |
| --- | --- | --- | --- |
| No confirmation by gateways | The start above | The producer seals a fork below the final blocks. "Two producers lost for good" would make it final. | `TestGatewaysConfirmTheKeysOfASurvivorThatStartsWithTheLogDown` |
| The same | The brokers are cut from each other | Preconfirmations stop within 7 s | `TestGatewaysConfirmTheKeysOfBrokersThatAreCutFromEachOther` |
| Gateways confirm entries, but no final position | The start above | The producer does not report as final the blocks that the gateways do | The first one |
| Fetch on toward the committed entry after a seal at the deadline | A fetch that outlasts that deadline | The survivor seals one height twice, and shows no new height for 1.5 s | |

An earlier fix recovered the senders of such entries and withheld the vote. It stopped the spending but neither harm above, and caused [promise-32](promise-32-sender-check-voids.md). The quarantine replaces it.

**Tests.** Each failed with its part of the fix removed.

| Test | Shows |
| --- | --- |
| `TestTwoFaultyGatewaysWithARetiredKeyMisleadNoProducer` | Both harms, in the simulator |
| `TestTwoFaultyGatewaysMisleadNoNodeThatMissedAChange` | Every path of a heartbeat |
| `TestBrokerThatOnlyGatewaysConfirmStoresNoChangeOfRetiredKeys` | Attestations |
| `TestUnconfirmedAppendIsStoredOnlyOnceAHeartbeatCoversIt` | The broker's quarantine |
| `TestSurvivorThatOnlyGatewaysConfirmKeepsTheNewestPreconfirmation`, `TestSurvivorThatOnlyGatewaysConfirmWaitsForALongFetch` | Ordinary faults |

This fix caused [loss-36](loss-36-revocation-loses-final-blocks.md), whose exemption for the survivor of two lost disks the offline recovery has since replaced.
The same rules now also apply while only brokers confirm a node: see [security-16](security-16-brokers-confirm-a-retired-key.md).

**Cost.** Messages have version 16. A signed heartbeat carries a certificate, and takes a second signature. The report of a certificate takes two instead of none.
A broker that only gateways confirm acks up to 25 ms later. A survivor whose fetch outlasts its first deadline now voids the whole open block, and not only the part that had not arrived.
Its quarantine can hold 1.25 GiB, the longest solo chain.
