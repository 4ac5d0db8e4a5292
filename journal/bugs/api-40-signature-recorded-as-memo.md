# api-40: `transferWithMemo` in a transaction of type 0 to 2 recorded the signature as its memo

**Found by** a model comparing the ledger with an independent implementation.

**Symptom.** The receipt, the `TransferWithMemo` log, the listing and the signed proof had the signature's `s` as the memo. With bytes after the last argument they had an earlier part of the transaction, which the payer can choose. The audit repeated the mistake, so it passed.

**Cause.** The rule located a memo as `cap(raw) - cap(memo)`. `Span.GetBytes` clips the capacity of the calldata, so the result was the memo's offset if the calldata ended the transaction. Envelopes keep the capacity, and every test of the memo's value used an envelope.

**Fix.**

- Offsets come from the RLP reader and are passed to the functions. No other code derived anything from a capacity.
- Protocol version 3 records the right span. Version 2 keeps the old one, now by an explicit formula, because df36867a must be able to audit the blocks of a newer leader.
- All that shows a memo calls `Transfer.GetMemo`, which reads it from the calldata. Only leaves, `receiptsRoot` and the header's bloom use the recorded span.
- `export postgres` corrects the rows of an earlier release once, from the blocks. Rows of pruned blocks and webhooks that were already delivered stay as they are.
- A proof of such a payment has version 4, with the right memo and the signed transaction. Serving it before the activation caused [client-118](client-118-released-till-stops.md).

**What cannot be repaired.** A leaf does not show the transaction's type, so a proof that df36867a issued looks like that of an envelope with one transfer. Verifiers therefore withhold the memo of that shape in a block of version 2, until they have the transaction. On a private chain the receiver of an envelope cannot get it, and the SDKs take the gateway's word for the type. That was wrong: see [security-47](security-47-gateway-selects-proven-memo.md).

**Rejected.**

- Correcting the span when effects are decoded. Effects also travel between nodes of both releases, and are encoded again.
- Adding the transaction to every proof of that shape. Released verifiers refuse unknown fields, so they would refuse right proofs of envelopes.
- Trusting a memo that looks like text. A payer can place text at the recorded offset. `zanzibar verify` prints such text, but calls it unproven.

**Cost.** Released verifiers refuse proofs of version 4, for which they showed a wrong memo. `ProvePayment` makes one more call for that shape in version 2. An envelope with several calls has its list of calls walked once more.

**Tests.** `TestEveryFunctionThroughEveryTransactionType` fails on df36867a for exactly these six cases. `TestRecordedMemoFollowsTheProtocolVersion`, `TestOnlyTheTransactionProvesAMemoOfProtocolVersion2`, `typescript/test/memo.test.ts`, and `checkMemos` on the fixture of df36867a and in `TestRollingUpgradeFromTheBase`, which activates version 3.
