# What deletes local data, and what it knows

A temporary read error destroyed intact data in four ways ([loss-67](bugs/loss-67-read-error-taken-for-corruption.md)). They had one cause: `readAt` reported every failure as corruption. This lists every site that deletes, renames, overwrites, truncates or gives up on data of a local disk.

**The rule.** A read has three outcomes: intact, corrupt (the bytes were read and fail their check) and failed (`diskio.ErrReadFailed`). The last two only take data out of service, so that the node fetches another copy. The file stays until that copy is durable, and the task `recheck` reads it again meanwhile.

| Option | Why not |
| --- | --- |
| Return a failed read to the caller, and change nothing | A bad sector fails for ever, and would never be repaired from a peer. |
| Exit at a failed read | The same, and a bad sector in a spare segment would stop a node again (crash-12). |
| Retry for a few seconds, then treat it as corruption | It only moves the length of the fault that destroys data. A broker's start does this, but deletes nothing afterwards. |
| Leave a damaged index file under its name | The next start prefers the largest file, and would delete the smaller ones that replace it. A merge can also produce the same name. |

**Changed** marks what this round corrected.

## Blocks (`storage/history`)

| Site | What it knows | Action |
| --- | --- | --- |
| `readRecord`, `scrubFile` | A read or a check of one block has failed. | The block leaves the coverage. **Changed:** `Recheck` returns it. |
| `recoverFile` | All of an active file was read, and only its end is bad. | It truncates that end: a torn write. |
| | A read has failed, no record is intact, or an intact block follows a bad one. | **Changed:** it copies the intact blocks, and keeps the file until all 1,024 blocks that it could hold are stored or pruned. |
| | A finished file has the same name. | **Changed:** the same. The rename replaced a checked file with an unchecked one. |
| `BlockWriter.sync` | A sync has failed. | It truncates records that were never confirmed. |
| `listSegment` | The new segment is durable, and every block was checked. | It deletes the files within its range. **Changed:** a block file that overlaps another is copied and so checked, not only sealed. After a restart, a corrupt file could delete its own repair. |
| | The proofs of a replaced segment have failed a read. | **Changed:** it stays as a `.suspect` until they are read, or complete elsewhere. |
| `ReadProofs` | A proof has failed a read. | **Changed:** it fails. It reported none, also to backups, uploads and rewrites. |
| `Prune` | The retention has passed the file, a fallback snapshot is after it, and its index is durable. | It deletes it. **Changed:** an unreadable block counts as stored, so its file waits for its index too. |
| `Segments.Truncate` | It runs on the extracted copy of an earlier release's backup. | It deletes what is beyond the backup's height. |

## Proofs and the manifest

| Site | What it knows | Action |
| --- | --- | --- |
| `Tail.rewriteFile` | The memory holds all of the file. | It replaces it. **Changed:** a file that `OpenTail` could not read becomes a `.suspect`, and is merged later. |
| `Tail.remove` | A durable segment has those proofs, or their blocks are pruned. | It forgets them. |
| `OpenManifest` | The file is corrupt or unreadable. | It is written again. It holds no only copy: the floor is derived, the void marks are in the blocks, the storage is checked again, and the proofs count as incomplete. |
| The state record | The archive has the certificate on disk. | It leaves the record. **Changed:** the fifth newest left it in any case (loss-69). |

## Indexes

| Site | What it knows | Action |
| --- | --- | --- |
| `dropCorruptRun`, `loadFile` | A read or a check has failed in a lookup, a merge, a move, a scrub or a start. | **Changed:** the file becomes a `.suspect`. It is deleted once durable files cover its blocks. |
| `loadFile` | An earlier file contains its range: the output of a merge that was synced. | It deletes it. **Changed:** one that only overlaps becomes a suspect. |
| `removeRuns` | The output of the merge or the move is durable, and each input page was checked. | It deletes the inputs. |
| `overwritePage` | The page rebuilt from the parity passes its checksum. | It overwrites one page. |
| `ExportIndex`, `copyPrunedIndex`, a backup | No file has that index. | It counts as lost. **Changed:** not while a file is only unreadable. |

## Snapshots and deltas (`archive/statefiles`)

| Site | What it knows | Action |
| --- | --- | --- |
| `loadState`, `ScrubSnapshots` | It is corrupt, or the stored blocks do not follow it. | It becomes `.unusable`. **Changed:** not after a failed read. A start takes back an intact one that no newer one has replaced. |
| `Restore` | A failed read hides the newest state, and the entry store does not reach back. | **Changed:** it waits for the disk or a peer's snapshot. It started from an older state, or from the genesis. |
| `refresh` | Two newer snapshots are durable. | It deletes the third. |
| `GiveUpFallback` | The disk is full, the retention is held back, and the newest snapshot has just been verified. | **New:** it deletes the older one. |
| `pruneDeltas` | Nothing. | Any delta may go: it is used only in place of stored blocks. |
| A gateway's `Restore` | The stored state is unusable or unconfirmed. | **Changed:** it deletes it only after a producer has supplied a state, and keeps the blocks beyond that in `later-blocks`. |
| A gateway's `Run` | The disk is full. | It deletes its files. The producers were just heard, and have the blocks. |

## The entry store

| Site | What it knows | Action |
| --- | --- | --- |
| A producer's `Open` | A read has failed. | **Changed:** it reads again until enough peers run to hold every entry of a quorum. Only then does it take the recovery flag. |
| A broker's `Open` | The same. | **Changed:** it reads again for 5 s first. `recover fence` and `apply` refuse. |
| The first write after that | Hidden records may have any number. | **Changed:** it skips all possible numbers. It reused them, so a later start dropped acknowledged records as repetitions, without reporting damage. |
| `countTrimmable` | The owner has released the blocks of a segment. | It is recycled. **Changed:** one with unread pages goes only with a later one. Its greatest block counted as 0. |
| `resume` | The last record is torn. | It writes over it. |
| `checkSpares` | The spare's first record page was read and is empty. | It deletes a bad spare. Records after corruption go to the owner first. |

## Other files and the tools

| Site | What it knows | Action |
| --- | --- | --- |
| `PrepareDirectory`, `datadir.Open` | The name is that of a pending file or of a killed restore. | It deletes it. |
| The vote note | It is in memory. Without it a start needs more answers. | A read error disables it. `apply` deletes it. |
| Identity, key and change files | A read has failed. | The caller gets the error. `collect` records it. |
| A migration | Everything was read, and the manifest is durable. | It deletes the earlier files. **Changed:** a failed read ends it. It dropped proofs, the floor and index files, and took an unreadable snapshot for a reason to delete the index after it. |
| `backup` | The copy is whole and verified. | It renames it into place. **Changed:** unreadable data is not "lost everywhere", so it refuses. |
| `restore` | The data directory is empty. | It writes there. **Changed:** it checks the state root. |
| `recover collect` | A read has failed. | **Changed:** the evidence says so, and the plan refuses. |
| `recover plan` | Nothing. | It deletes the earlier `plan.json`, which the evidence gives again. |
| `recover apply` | The disk matches the evidence. | It renames the entry store, and deletes nothing. **Changed:** it refuses after a failed read, or without the history that the plan names. |
| Evidence files | A read or the hash fails. | The step fails. |

The old note that a retry after a full disk does not sync the directory of a new certificate file is obsolete. Those files were replaced by `proofs.tail`, whose every creation goes through `PendingFile.Commit`. `TestSimulatedDiskFaults` fails if that omits the sync.

## What remains

- A torn end and a corrupt last record of an active file look alike. Both are truncated.
- A lasting bad sector with no other copy is read every 5 s, and holds back the retention at its file, until the operator moves that away.
- A broker does not read a skipped page again before its next start.
