# ops-27: corruption that a read found first raised no alert

**Found by** a model testing the alerts.

**Cause.** Only the scrub counted damage, and a read had marked and repaired it before.

**Fix.** The block files and both indexes count a damaged file where they mark it, whoever found it. A block file that was deleted, or a snapshot that is set aside, while the producer starts is still only logged or fetched again.

**Tests.** `TestCorruptionIsCountedWithoutAScrub` and `TestIndexFileThatAStartDropsIsCounted` in `internal/storage/archive` failed without the fix. **Cost:** none.
