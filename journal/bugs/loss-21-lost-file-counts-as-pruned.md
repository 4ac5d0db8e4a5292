# loss-21: a lost oldest block file counted as pruned, and backups omitted it

**Found by** a model testing the archive's fixes. The fix of [api-2](api-2-retention-removed.md) caused it, so no release has it.

**Symptom.** With no retention, a producer started without its oldest block files. `zanzibar backup` exited 0 without them or a warning. While no peer could supply them, their payments read as pruned.

**Cause.** A start took "indexed, and before all block files" as the trace of a retention. A lost file leaves the same trace.

**Fix.** The producer records in `archive/floor` up to where expired blocks are deleted, and lowers that when it has fetched them again. The old derivation remains only for a disk without that file.
A backup ignores this floor: it requires every block of the present retention, unless each peer has said that it lacks the block too.

A pruned index that is not empty was rejected as the evidence. It stays empty while one index file spans pruned and retained blocks, and with a retention it would hide a lost file again.

The third test below also showed a remaining case of api-2: a listing gave -32005 for pruned blocks that only the main index covered. It now reports them as pruned.

**Tests.** `TestLostOldestBlockFileIsNotPruned`, `TestBackupIsRefusedWithoutTheOldestBlockFile` and `TestFloorOutlastsTheRetentionWithoutAPrunedIndex` in `internal/storage/archive`.

**Cost.** One small synced write for each deletion of block files. After a retention is raised, a backup needs `--force` until both peers have answered once since the start.
A file that is already lost at the first start on this version still reads as pruned while no peer supplies it. That disk holds nothing that tells the two cases apart. Backups are refused then too.
`TestBlockFileThatAnEarlierReleaseLostIsNotPruned` shows that, as an expected failure.

**No fix is possible for that.** Take two producers of an earlier release with the same blocks and snapshots. One has pruned its oldest block file, and its retention was then removed. The other has lost that file. An index file that spans the boundary stays in the main index of both, so their disks and configurations are equal, and any program gives both one answer. "Missing" would leave the first unready for ever (api-2). Neither answer denies a payment, and the blocks are gone in both cases.
