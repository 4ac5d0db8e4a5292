# ops-20: a backup succeeded while a replaced disk still copied its proofs

**Found by** a model reading the code of the operator's tools. It was shown on the package.

**Symptom.** A replaced disk had its blocks, but not yet the certificates of a peer that did not answer. Its backup succeeded without a warning.

**Cause.** A backup checked only the blocks and the pruned index.

**Fix.** It waits up to 10 s for that copy, and then fails. With `--force` it warns.

**Test.** `TestBackupIsRefusedUntilTheProofsAreCopied` in `internal/storage/archive`.

**Cost.** After a replacement, a restore or an upgrade, a backup needs `--force` until both peers have been compared.
