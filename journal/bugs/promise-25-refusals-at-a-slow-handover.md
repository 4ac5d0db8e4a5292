# promise-25: a healthy quorum of distant producers refused payments

**Found by** a model testing the fixes of the core.

**Symptom.** With 300 ms each way between the producers, every block became final, but 6 of 111 sends got -32005. With 450 ms, 33 of 66 did.

**Cause.** Since [loss-9](loss-9-accepted-on-two-disks.md), a payment waits 500 ms for a leader with a quorum. A new leader has none until its epoch commits, which takes a round trip at each handover.

**Fix.** The 500 ms count from the last step in which `isHandoverPending` held: a leader with a quorum answered in the last 2 s, and a producer in reach follows another one in reach. An `eth_blockNumber` beside the payment waits as long.
With one producer left, or on a gateway that is cut off, the wait is still 500 ms.

**A fix that fell short.** It first also required a fresh view, which a producer's own API never has while a distant peer leads, and which a gateway lacks between two turns. Its test sent to one gateway.
A model checking a record against the promises then saw 68 of 391 sends refused at producers and 19 of 260 at gateways, at 450 ms.

**Rejected.** Waiting whenever a block became final recently. A gateway that is cut off would then refuse `eth_blockNumber` and forward the send beside it later, which is [client-4](client-4-height-beside-a-send.md).

**Test.** `TestHandoverBetweenDistantProducersRefusesNoPayment` in the simulator, which sends to all producers and a gateway. With the first fix, 8 and 28 of 400 payments were refused. On real processes at 450 ms, all 694 sends are now accepted.

**Cost.** If two producers hear each other but cannot commit, a refusal comes up to 2.5 s after the quorum was lost, instead of after 500 ms. A handover that takes longer still refuses payments.
