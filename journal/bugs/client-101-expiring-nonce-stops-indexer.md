# client-101 and client-106: an envelope's nonce stopped indexers, and looked like a replacement

**Found by** a model running Ponder (client-101), and a model testing stock clients beside nonce keys (client-106).

**Symptom.** Ponder stopped for good at the first block with a random expiring nonce, also a stranger's, because it stores a nonce in 31 bits. And if an account used nonce N in a nonce key and for itself, ethers threw `TRANSACTION_REPLACED` and viem returned the other payment's receipt, although both executed.

**Cause.** The field `nonce` had the nonce of whatever key, and stock clients take it for the account's.

**Fix.** In a block, an envelope with a nonce key has a substitute from 2^30 to 2^31-1 in `nonce`, and its own in `signedNonce`. The substitute follows from the key and the nonce, so a true replacement is still found. That of an expiring nonce follows from the hash. A lookup by hash has the substitute only while the payment is pending and its nonce could equal another.

**Rejected.** Zero, or the nonce modulo 2^31, cures the indexer and makes false replacements more frequent. A substitute in every lookup by hash breaks programs that serialize viem's `getTransaction` to check the hash, as the stock client tests do.

**Cost.** A program that serializes the envelopes of a full block must read `signedNonce`. Two unrelated substitutes of one sender are equal with a probability of 2^-30.

**Test.** `TestPayersChoicesMisleadNoClient`. Both of its parts failed without the fix.
