# loss-12: salvage stored an abandoned block as final

**Found by** a model reviewing the code. It was shown on the package only.

**Symptom.** A memo in a final block held an abandoned solo block. The write of the final block was torn, and the next start returned the solo block as final.

**Cause.** Salvage searched every offset after the last good record for a body with a validly signed seal. A signature proves the author, not finality.

**Fix.** A body counts if the bytes from the end of the previous record to its own end are exactly its record, apart from the header. No memo lies at such a position.
Where a damaged record breaks that chain, a later body counts only if `archive/finality/` holds the certificate of its block.

**Refused.** A check of the parent hash: the abandoned block has the right parent. Refusing solo seals: a quorum leader's uncommitted seal can be abandoned too, and solo blocks can be final.

**Test.** `TestSalvageSkipsAnAbandonedBlockInAMemo` in `internal/storage/history`. `TestSalvageSkipsABlockWithoutAValidSignature` now stores certificates of its blocks first.

**Cost.** After damage that covers more than a header, the newest blocks, which have no certificate yet, come from the entry store or the peers instead.
