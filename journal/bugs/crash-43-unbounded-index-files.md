# crash-43: with an object storage, the local index files had no bound

**Found by** a model reading the code. It was never released.

**Symptoms.** Each file takes a descriptor, and a page of every lookup.

1. Blocks of the storage are indexed newest first, and a run in memory is flushed as soon as a file follows it. So 25 blocks gave 25 files, each of which then needed an upload of its own.
2. Expired files were left out of the merges, because they were about to move. During an outage they do not: 30 flushes gave 30 pages a lookup.

**Fix.** Indexing in descending order flushes only at the bounds of the memory. Expired files that wait for the storage are merged with each other.
Merging them with retained files too, which was tried first, delays their move until those have expired.

**Tests.** `TestIndexOfStoredBlocksIsNotOneFilePerBlock`, `TestIndexFilesAreMergedDuringAnOutageOfTheStorage`.
