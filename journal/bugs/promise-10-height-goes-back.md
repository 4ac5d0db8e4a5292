# promise-10: `eth_blockNumber` went back between two gateways

**Found by** a model testing answers.

**Symptom.** With the producers 130 ms apart, a distant gateway answered with a lower height than a near one had given before.

**Cause.** A read at `latest` waited for a probe only while a seal was due. Once a slow seal was shown as provisional, the next one was not due for a second, although the block could become final at any moment.

**Fix.** On the default path the read also waits while the view holds a provisional seal.

**Test.** `TestFinalHeadNeedsABarrierWhileASealIsProvisional` in `internal/node`.

**Cost.** Those reads take a round trip to the leader and one between the producers.
