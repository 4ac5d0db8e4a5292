# security-2: retired producer keys and one gateway could spend from any account

**Found by** a model reviewing the code. After a restart of a producer, a mock gateway announced a list of changes that two retired keys approved, and relayed
a batch under that list. Wallet 5 was debited without its signature.

**Causes.** A longer announced list beat the ledger's. A `FetchResult` was taken unasked, and with no check that its key was still in use. An abandoned batch was
submitted again with its stated senders. One retired key was enough against a producer that had missed the change: in the simulator, a batch that no ledger can
execute ended that producer with "ledger diverged".

**Fix.**

1. A list must extend the final one, and a producer drops it as soon as its own final changes conflict with it. See also security-3.
2. A gateway's `FetchResult` counts only while the producer needs the log, and must be a hash-linked run that ends with a key in use.
3. A node believes what a gateway relays in a producer's name only while a quorum leader, a broker majority or two gateways confirm its keys (`linkauth/confirmation.go`).
4. The senders of an abandoned batch are recovered if it came through a gateway, or lacks the signature of a key in use.

**Wrong guesses.** The first two steps looked sufficient. They do nothing for a producer that is behind the change, because no signature can tell it that a key has
retired. Checking every relayed payment's signature does not help either: the thief can still sign an unfunded batch, a huge epoch, or a heartbeat that calls a forged
seal final. Confirmation by brokers had a hole at first: a forged list can replace the brokers' keys too, so only a broker key from the producer's own ledger confirms.

**What each message of a gateway is believed for.**

| Message | To | Believed for |
| --- | --- | --- |
| `Append`, `Heartbeat` | broker | Its content, with a producer's key in use and confirmed keys |
| `FetchResult`, a probe's heartbeat and certificates | producer | The same |
| `LogView` | producer | Freshness, with the reader's nonce. Its heartbeats need confirmed keys, and are verified if the broker has other keys. |
| `AppendAck`, `AppendRefusal` | producer | Only for an entry that the producer holds, with the broker's key for that block |
| `KeyChanges`, `ConfigProposal` | both; producer | Approvals and attestations; approvals |
| `Submit` | producer, verifier | The signed bytes. Origin, sender and `RejectIf` are replaced. |
| `Probe`, `Fetch`, `LogRead` | both | A request. The tip in a probe only starts a fetch. |
| Uploaded certificates | producer | With the final keys and the stored block |

**Tests.** `TestRetiredKeyMisleadsNoProducerThatMissedItsChange` in the simulator, `linkauth/key_state_test.go`, and `TestAbandonedBatchOfDoubtfulOriginHasItsSendersChecked`.

**Cost.** A node that reaches one gateway and no other witness for 5 s takes no entries from it. A producer that is behind a key change cannot catch up through the log.
Brokers probe each other once a second. Messages have new fields. For two faulty gateways that confirm each other, see [security-13](security-13-two-faulty-gateways.md).
