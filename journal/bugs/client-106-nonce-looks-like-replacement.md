# client-106: an envelope's nonce looked like a replacement

**Found by** a model testing stock clients beside nonce keys.

**Symptom.** ethers and viem reported a payment that executed as replaced.

**Cause.** The field `nonce` of an envelope had the nonce of its key, which stock clients take for the account's.

**Fix, tests and cost:** see [client-101](client-101-expiring-nonce-stops-indexer.md).
