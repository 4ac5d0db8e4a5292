# loss-40: a backup omitted the index of a lost block

**Found by** a model testing backups. d2651fa has it too.

**Symptom.** The only copy of a recent block was corrupt. After all producers were restored from a later backup, hashes that were never sent gave -32001 instead of null.

**Cause.** The backup's check counted the index in memory, but the backup holds only index files. A restore indexes the stored blocks again, which hid that.

**Fix.** A backup first writes the index to disk if it covers a block that is not stored.

**Test.** `TestBackupHoldsTheIndexOfALostBlock` in `internal/storage/archive` failed without the fix.

**Cost.** Such a backup fails on a full disk.
