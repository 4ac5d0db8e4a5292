# client-93: one payment bought five orders

**Found by** a model testing the guides as a seller.

**Symptom.** An envelope paid one order, and named four more in transfers of 0. The seller's check accepted it for all five.

**Cause.** The check compared the payment's total with the price, and took the memo from any transfer.

**Fix.** `ComputeReceivedWithMemo`, and the `memo` of TypeScript's `computeReceived`, add only the transfers with that memo. They subtract all that the payment takes from the seller, whatever its memo, so a debit cannot hide behind another order. The tills' comments gave the same advice, and now name these.

**Tests.** `TestPaymentThatNamesTwoOrdersPaysEachOnlyItsOwnTransfers`, and its twin in `typescript/test/nonces.test.ts`.

**Cost.** None.
