# loss-64: objects that the storage had lost were never uploaded again, and nothing alerted

**Found by** a model that emptied the bucket of a running chain.

**How it showed.** Every metric read 0. After the loss of the producers, the recovery lacked blocks that all three had held.

**Cause.** A block was looked at for the last time 30 s after its upload, or just before its deletion. Expired blocks, index files and the opening balances were never read again. The only alert followed a counter, so it ended after an hour or a restart.

**Fix.** Each producer repeats three passes (`archive/coldscrub.go`): a listing at 1,000 blocks a second, a read of every block at up to 20 a second and 8 MiB/s, followed by the opening balances and the newest snapshot, and a read of its index at 1 MiB/s. A block that it holds becomes a backlog again, which also stops its deletion. Any other counts in `zanzibar_producer_storage_missing_blocks`, which `archive/storage.json` keeps across a restart, until it returns. A new disk also reports each hole after the first object.

The search for the same mistake found that the retention deleted a locally unreadable block without a look at its object. It now waits for that.

**Tests.** `TestLostAndCorruptObjectsOfRetainedBlocksAreUploadedAgain`, `TestLostObjectOfAnExpiredBlockIsReportedUntilItReturns`, `TestNewDiskReportsAGapAmongTheObjects`, `TestIndexFileThatIsAbsentForAWhileIsUsedAgain`, `TestUnreadableBlockIsDeletedOnlyOnceTheStorageHasIt`, and the seeded `TestProducersShareAStorageThatLosesObjectsAndMoves`.

**Cost.** Those requests and bytes, from each producer. A year of 1 s blocks takes 9 hours to list, and at least 18 days to read. A chain that writes over 8 MiB/s outgrows one producer's reads, which is why each starts at a random block.
