# loss-34: a new disk skipped the blocks between a peer's two gaps

**Found by** a model testing the operator's tools.

**Symptom.** The only producer without a retention had two corrupt blocks. A new disk copied none of the blocks between them, `wait_for_history` returned, and the next replacement lost them.

**Cause.** At the first gap the backfill gave up everything below the peer's floor, which follows that peer's newest gap.

**Fix.** The backfill splits each gap by the peers' inventories, and gives up only blocks that no peer offers. The scrub also compares the certificates below a gap.

**Test.** `TestNewDiskCopiesTheBlocksBetweenAPeersGaps` in `internal/storage/archive`.

**Cost.** A backfill begins with a request for the inventories, which waits up to 2 s for a silent peer.
