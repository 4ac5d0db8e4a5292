# security-47: a gateway could select the proven memo

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** In a block of protocol version 2, a payer put a second order's name into its signature. A lying gateway then made `ProvePayment` and `provePayment` return that name as the memo, so one payment paid two orders.

**Cause.** The fix of [api-40](api-40-signature-recorded-as-memo.md) trusted the committed bytes if the gateway refused the transaction and called it an envelope. Nothing signs that claim, and a public gateway can make it too.

**Fix.** Without the signed bytes the memo is empty and flagged as unproven, in both SDKs, and it matches no order, not even one with an empty memo. `zanzibar verify` already withheld it.

**Rejected.** Taking the claim only from a private chain leaves the hole there. A hash does not show the first byte of its input, so no proof of the type exists.

**Tests.** `TestGatewayThatCallsAPaymentAHiddenEnvelopeProvesNoMemo`, and "a gateway that calls a payment a hidden envelope proves no memo".

**Cost.** On a private chain, the receiver of an envelope with one transfer of an asset cannot prove its memo in a block of version 2. It needs an operator's token, or trusts the receipt.
