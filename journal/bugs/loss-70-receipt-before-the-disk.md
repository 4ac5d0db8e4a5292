# loss-70: a provisional receipt preceded the disk

**Found by** a model testing full disks and power losses. **Fixed.**

**Symptom.** With a solo producer's disk hung, `eth_getTransactionReceipt` at `/provisional` gave a receipt. After a kill the payment was `unknown` for good.

**Cause.** Only a send checked that the block is stored.

**Fix.** The record says whether it is. That method and `eth_getBlockReceipts` wait up to 3 s for the disk, and then give -32002. A null would make viem find the payment in its block as its own replacement, and fail.

**Test.** `TestProvisionalPaymentHasNoReceiptUntilItIsStored` fails without the wait. **Cost:** a provisional receipt waits for one fsync.
