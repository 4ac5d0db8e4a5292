# security-11: two hashes can share one key of the pruned index

**Found by** a model reading the code and its documents.

**Symptom.** A hash with the first 62 bits of a pruned payment gets "cannot tell whether the payment is final: its hash prefix matches", not null. A payer can sign two such payments in about 2³¹ tries, and anybody can make up such a hash.

**Fixed in part.** One caller drew a conclusion from that error: the status page showed `final`. It now shows the error. The SDK takes a match as final only for a payment that its own wallet signed.
So no answer is wrong any more, and the key of somebody else's payment still takes 2⁶² tries.

**Still open.** The index cannot say that such a hash never executed. No change was built, for these reasons:

| Option | Why not |
| --- | --- |
| A second 62 bits for each payment | It doubles the permanent index, which is documented at 16 bytes a payment, and needs every block decoded again when it is pruned. |
| Keys salted with a secret | The producers and every backup would have to share it, and losing it would void the whole index. |

Neither helps for blocks that are pruned already, whose hashes are gone, so receivers would still have to treat a match as no evidence.

**Tests.** `TestLookupWithoutAQuorumNeverDeniesAFinalPayment` in `internal/node/statuspage`, which expected `final` before. `TestOtherHashWithThePrefixOfAPrunedPaymentIsAbsent` in `internal/storage/archive` is expected to fail.

**Cost.** The status page shows an error for a pruned payment, with its block.
