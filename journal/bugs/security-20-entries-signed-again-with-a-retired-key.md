# security-20: a producer stored entries that a gateway had signed again with a retired key

**Found by** a model testing key changes, on real processes.

**Symptom.** A producer that has missed a key change reads the log through a faulty gateway, which replaces the signatures of authentic entries by those of the retired key.
The producer stores them for good, and `zanzibar verify` then fails on its blocks.

**Cause.** No hash covers an entry's signature. A broker's TLS signature and a producer's heartbeat vouch only for hashes.

**Wrong guess.** The report blamed the keys that a survivor learned from the log (`linkauth/logged_changes.go`). They were only one path: the replaced signatures are valid under the keys
that the producer already knows. With that file deleted, the simulator still showed the bug, through a broker's signed answer and through the quarantine.

**Options.** A broker's TLS signature over the entries' signatures leaves the quarantine open, and a broker can have missed the change too.
Verifying each relayed entry again on the sealer's loop would put up to 4,096 signatures into one step.

**Fix** (`producer/relayedkeys.go`). The ancestors of such an entry record the change. So a result is tagged with the changes under which it was verified, and an entry from a gateway
joins the tree only after its parent, and only if that list has every change of its producer's key that the tree or the final chain records for its block. It needs no further signature check.
Without the rule about the parent, a gateway sends the record last.

**Test.** `TestProducerBehindAKeyChangeStoresNoSignatureOfTheRetiredKey` in the simulator. Two of its cases fail without the first rule, and the third without the second.
Its first version passed without either, because the victim downloaded the genuine blocks from its peers' archives. The finder's script reports the bug as absent.

With seeds 1 to 20, 7 failed the test's check of progress, and none its check of the signatures. The test was wrong twice. It could crash the victim before the operator's change was final there,
so the gateways' digest confirmed nothing and the victim rightly believed no entry. And it signed with the key of the genesis, which that change may have replaced. Seeds 1 to 30 now pass, and both rules are still needed.

**Cost.** A producer that is behind a key change, and gets no announcement of it, reads the log only up to that change.
