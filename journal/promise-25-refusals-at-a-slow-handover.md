# promise-25: a healthy quorum of distant producers refused payments

**Found by** a model testing the fixes of the core.

**Symptom.** With 300 ms each way between the producers, every block became final, but 6 of 111 sends got -32005. With 450 ms, 33 of 66 did.

**Cause.** Since [loss-9](loss-9-accepted-on-two-disks.md), a payment waits 500 ms for a leader with a quorum. A new leader has none until its epoch commits, which takes a round trip at each handover.

**Fix.** The payment keeps waiting while `isHandoverPending`: a leader with a quorum answered in the last 2 s, a leader answers now, and a producer in reach follows another one in reach.
With one producer left, or on a gateway that is cut off, the wait is still 500 ms.

**Rejected.** Waiting whenever a block became final recently. A gateway that is cut off would then refuse `eth_blockNumber` and forward the send beside it later, which is [client-4](client-4-height-beside-a-send.md).

**Test.** `TestHandoverBetweenDistantProducersRefusesNoPayment` in the simulator. Without the fix, 2 and 10 of 100 payments were refused. On real processes, all 113 and 115 sends are now accepted.

**Cost.** If two producers hear each other but cannot commit, a refusal comes up to 2 s after the quorum was lost, instead of after 500 ms. A handover that takes over 2 s still refuses payments.
