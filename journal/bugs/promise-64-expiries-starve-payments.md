# promise-64: holds that expired together starved payments

**Found by** a model comparing the ledger with an independent implementation.

**Symptom.** With the least `block_byte_limit`, 20,000 holds with one `expiresAt` made the leader refuse most payments for over 30 s.

**Causes.**

- Expiries went first in every batch, and could fill the whole block.
- The leader reserved 192 KiB for any call of a function, because it knows the effects only after the execution. With the least limit, a call fitted only the first quarter of a block, and it blocked the transfers queued behind it. The same held for a batch at the least `record_byte_limit`.

**Fix.** Expiries go first in an eighth of a block and of a batch. Beyond that they take only the room that is still unused as the interval passes, so an idle chain refunds at 7/8 of the earlier rate. The reservation follows from the payment's calls: 320 bytes for a call of an asset, and 768 for another function. Only the authority's `moveFrozenFunds` still reserves the limit of the effects.

**Rejected.** A fixed share alone would have made the refunds eight times slower.

**Tests.** `TestExpiriesDelayNoRequestAndTakeTheUnusedRoom` fails with either cause put back. `TestRequestsThatFillEachBlockStarveNoExpiry` covers the other direction. The rule's model test checks the reservation for each payment.
