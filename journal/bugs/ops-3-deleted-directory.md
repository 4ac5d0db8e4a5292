# ops-3: a deleted directory of the archive was never created again

**Found by** a model testing backups, restores and upgrades.

**Symptom.** Without `archive/finality` or `archive/snapshots`, every scrub and backup failed until a restart.

**Cause.** Only a start created the directories.

**Fix.** The archive's writer creates all six before each write, and at least every 2 s. The scrub and the signature sweep restore their contents.

**Test.** `TestDeletedDirectoriesAreCreatedAgain` in `internal/storage/archive`.

**Cost.** Six `stat` calls for each write.
