# loss-33: a raised retention served blocks without their proofs

**Found by** a model testing the operator's tools.

**Symptom.** After a retention was removed, `zanzibar_getPreconfirmation` gave null for preconfirmed payments of the blocks that were still on disk.

**Cause.** Certificates and finality signatures were deleted at the retention, and blocks only up to two snapshots later.

**Fix.** Both stay for as long as the oldest stored block. Files that an earlier version has deleted cannot be brought back.

**Test.** `TestProofsStayForAsLongAsTheirBlockIsStored` in `internal/storage/archive`.

**Cost.** The proof files of the blocks that wait for their deletion.
