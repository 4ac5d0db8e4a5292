# loss-1: final blocks vanished from all three producers

**Found by** a model testing backups, restores and upgrades.

**Symptom.** Three disks filled at different times, and blocks went on in the entry stores' preallocated segments. After each producer was stopped, given space and started, about 460 final blocks were on no node.

**Cause.** Each start downloaded a peer's live state, which was ahead of every archive. `DurableHeight` counted that snapshot as a copy of the blocks before it, so the entry store was trimmed past its only copies.

**Fix.** A start walks back from the restored seal, and from the stored final seal, through the entry store. It queues every whole block that the block files lack, and `DurableHeight` stays below the oldest queued block.
A snapshot is adopted only once a peer has written its archive up to it (`checkSnapshot`).

Two other tests for that peer were rejected. Its inventory may have a gap that nobody can fill, which would keep a new disk from ever starting. Reading the snapshot's block from it fails if the peer itself started from that snapshot.
The server does not hold the snapshot back either, because gateways must still start while the producers' disks are full.

**Tests.** `TestBlocksBeforeASnapshotAreArchivedFromTheEntryStore` and `TestSnapshotAheadOfEveryArchiveIsNotAdopted` in `internal/storage/archive`; `TestFinalBlocksSurviveInTheEntryStores` in `test/operations`.

**Cost.** A producer that needs a snapshot cannot rejoin while both peers' archives are stalled. A refused snapshot delays a start by up to 3 s for each peer. The archive protocol has version 3.
