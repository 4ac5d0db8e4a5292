# security-31: a block of the object storage needed only a valid seal

**Found by** a model reading the code. It was never released.

**Symptom.** Whoever can write the storage replaces an expired block with an abandoned one of the same height, which a producer has really sealed. The producers serve it as final, a new disk copies it,
and each signs it as final on request, which completes a forged finality proof.

**Cause.** An object can lack a quorum's signatures, because a block may expire before they exist. The read then settled for the signature of the seal.

**Fix.** Such a block counts only if hash links lead from it to a block with a quorum's signatures, to a local block or to the snapshot. The hashes on that path are cached, so a long solo chain is read once.
Asking the index was rejected: it lies in the same storage, and has only checksums.

**Test.** `TestSealedBlockThatIsNotFinalIsNeitherServedNorSignedNorCopied`.

**Limit.** A writer of the storage can still hide an expired payment, by changing an index page and its checksum.
