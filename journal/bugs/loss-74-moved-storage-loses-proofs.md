# loss-74: moving the object storage lost preconfirmation proofs

**Found by** a model testing the fix of loss-65.

**Cause.** At a new URL, a producer did not know that its retention had deleted the blocks. It archived them again from its entry store, without certificates, and uploaded those. The copy from the earlier URL kept any intact object. A certificate that followed the operator's copy was lost too.

**Fix.** The record of all URLs says which blocks were deleted, and only those that are known to be lost are archived again. The copy merges proofs. The first listing after a start compares the sizes at both URLs, and an object that is larger at the earlier one counts as missing until it is merged.

**Tests.** `TestChangedURLArchivesNoExpiredBlockAgainWithoutItsCertificates`, `TestProofsThatFollowedTheOperatorsCopyReachTheNewURL`.

**Cost.** One listing of the previous URL after each start.
