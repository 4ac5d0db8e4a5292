# client-110: an envelope without a receiver burnt its value

**Found by** a model testing the TypeScript package with bad input.

**Symptom.** `sendPayment` paid the zero address, or an address with a wrong checksum.

**Cause.** Tempo's serializer fills in the zero address, and viem checks only the top-level `to`.

**Fix, tests and cost:** see [client-95](client-95-ignored-asset.md).
