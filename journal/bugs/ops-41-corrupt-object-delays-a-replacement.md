# ops-41: a corrupt object of an expired block delayed a replacement

**Found by** `TestProducersShareAFaultyStorage`, seed 130, when that test still ended without further snapshots. It was never released, and lost nothing.

**Symptom.** A replaced producer could not index an expired block whose object was corrupt or absent, so it was not ready. Its peers still stored the block, but uploaded it again only when they read it back,
which is once two snapshots follow it.

| Option | Verdict |
| --- | --- |
| A second read of every block at its expiry | It adds three reads to the present four, and a later corruption still waits. |
| The replaced producer stores the block, and its tasks upload it | A storage that has been full for long would fill its disk too. |
| **It passes the block from a peer to the storage** | Chosen. It takes no disk space, and the block counts only once the storage has it. |

**Fix.** With an object storage, `segment` also serves a stored block that has expired. The block gets the checks of an object before its upload.

**Tests.** `TestReplacedProducerUploadsTheExpiredBlocksThatTheStorageHasLost`. `TestProducersShareAFaultyStorage` again requires every producer to be whole without further snapshots.
It then still saves two, and now also requires each expired block and its certificate from the storage alone. Before, a peer's copy could hide a lost object.
