# loss-67: a temporary read error destroyed intact data

**Found by** a model testing disks, with EIO injected by `strace`.

**Symptom.** A start deleted the active block file, and renamed every snapshot. A lookup deleted the index of pruned payments. A running producer hid a block until its next restart. On a lone survivor or on shared storage the loss was permanent.

**Cause.** `readAt` and the snapshot reader reported any failure as corruption, and corrupt data was deleted before it was replaced.

**Fix.** [What deletes local data](../what-deletes-local-data.md) has the rule and every site. The search found the same mistake in the proofs of segments, `proofs.tail`, migrations, a gateway's state, `recover collect` and the entry store. There, record numbers were reused after a failed read, so a later start silently dropped new votes.

A start also searched a torn record byte by byte, through data that payers choose. It now skips a record whose header is intact.

**Tests.** `TestSimulatedReadErrors` fails reads during seeded tasks and starts of a store without peers. It passed 600 seeds. With the old behavior put back for the active file, the index, the tail, hidden blocks or snapshots, one at a time, 10 to 48 of its 48 seeds fail.
It missed the unreadable proofs of a segment, so those have `TestUnreadableProofsAreNeitherDeniedNorLost`. Further: `TestLastingBadSectorIsRepairedFromAPeer`, `TestOpenWaitsForTheEndOfReadErrors`, `TestRecordsOnBothSidesOfATemporaryReadErrorAreKept`, `TestTornRecordIsNotSearched`.

**Cost.** A producer with a lasting bad sector in its entry store, or under its newest state, starts only once its peers run. A broker with one starts 5 s later. A migration stops at one. Files are kept longer.
