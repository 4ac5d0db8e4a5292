# security-42: a recovery continued from an unsigned snapshot of the object storage

**Found by** a model testing the operator's tools.

**Symptom.** A writer of the storage, without any key, added a snapshot and its block. The next recovery gave it the whole supply, and reported `every preconfirmation is kept`.

**Cause.** The storage counted as a backup, and nothing checked the signature of the base's seal.

**Fix.** `ExtractNewest` takes a snapshot only if its changes verify from the genesis, its accounts give the state root, its seal is signed, and a stored block at or after it has a finality signature. Otherwise it takes the one before. It checks the seal of each later block, and follows the key changes.
The planner checks the signature of any base, because a producer may have been restored from the storage, and falls back too. A block of the storage is final only with a certificate.

**Tests.** `TestForgedSnapshotIsNoBase`, `TestAbandonedSoloBlockOfTheStorageIsNotFinal`, `TestRestoreTakesNoForgedStateFromTheStorage`.

**Cost.** `collect --history` needs the memory of a ledger.
