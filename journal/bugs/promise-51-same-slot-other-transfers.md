# promise-51: a payment with other transfers at its promised slot counted as honored

**Found by** reading, then reproduced. **Fixed.** It was never released.

**Symptom.** A payer signs two holds with one ID, and a solo producer executes the other one. The payee's preconfirmed capture executes again at the same slot, with another amount or asset.
No notice was written, the status listed no void, the `payments` stream sent no `void` event, and `GetOutcome` and `zanzibar verify` said `honored`. `moveFrozenFunds` and a release depend on the state in the same way.

**Cause.** Five places took an equal hash for an equal payment. That held while a transfer followed from its bytes.

**Fix.** Nodes compare the transfers and the events, with `Payment.HasSameOutcome`, and `voided` may then list the current position. If a void mark covers the slot, the SDK compares the roots of the transfers in the stored proof and the finality proof, because a notice may be late or lost with its disks.
The simulator's checks of the positions compare outcomes too.

**Tests.** `TestCaptureWithOtherAmountsAtItsSlotIsVoid`, `TestSlotIsVoidOnlyIfItsTransfersDiffer`, `TestPaymentWithOtherTransfersAtItsSlotIsVoid`, `TestOutcomeComparesTheTransfersAtThePromisedPosition`.
