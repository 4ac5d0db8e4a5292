# loss-56: blocks restored from the storage never got a finality proof

**Found by** a model reading the code. It was never released.

**Symptom.** A block is uploaded after 2 s with the signatures that its producer has, which may be only its own. `zanzibar restore --history` stored those as they were.
The restored producer served them without adding its own, and never stored a complete certificate. With all producers restored, the block had no proof for good.

**Cause.** The segments assumed that a stored finality certificate is complete.

**Fix.** A complete certificate replaces an incomplete one, and a producer adds its signature to an incomplete one. Dropping it at the restore was rejected, because a recovery uses a single signature as evidence.

**Test.** `TestProducersRestoredFromTheStorageCompleteItsFinalitySignatures`.
