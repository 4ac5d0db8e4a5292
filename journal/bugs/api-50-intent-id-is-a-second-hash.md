# api-50: an intent ID served as a second transaction hash

**Found by** a model testing stock clients. **Fixed.**

**Symptom.** A shop that credits each hash once credited an envelope twice: its intent ID had a receipt and a transaction too, and neither viem nor ethers compares the returned hash.

**Cause.** Every method used the lookup that the status needs.

**Fix.** Only `zanzibar_getTransactionStatus` has an intent scope that includes any sender. For all other methods an intent ID is an absent hash.

**Test.** `TestPrivateCluster/group/payment_types` checks the five methods with the sender's token, and fails without the fix. **Cost:** none.
