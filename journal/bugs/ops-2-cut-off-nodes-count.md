# ops-2: nodes that were cut off counted toward their quorum

**Found by** a model testing revocations. Two isolated brokers stayed ready, and the quorum alert was silent. The same held for `zanzibar_producer_voter`.

**Cause.** Both flags were set once, at the end of the recovery.

**Fix.** A broker is `impaired` if it hears no gateway for 3 s and not every other broker, is over 3 blocks behind another broker, or has a write pending for 3 s. A producer is if it reaches no peer or cannot write for 3 s.
A first version asked only whether the broker heard any node, and two brokers that were cut off together stayed ready.
The age of the last heartbeat was refused as the test: every broker would be unready while the producers or gateways are stopped, as they are in an upgrade.

**Tests.** `TestBrokerThatIsCutOffIsImpaired`, `TestProducerThatIsCutFromItsPeersIsImpaired`.

**Cost.** None.
