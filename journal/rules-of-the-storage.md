# The exact rules of the storage

These are the internal rules and thresholds of the files whose layouts the comments under `internal/storage` give. They stood in the manual until it was shortened, and describe commit 94f4015b. No operator or client acts on them. [Architecture](../docs/architecture.md) gives the design, and the code decides where the two differ.

## Entry segments

A segment is 16 MiB, zeroed or recycled before use, or above 20 MiB/s only allocated. It grows further if no spare segment is ready.

The store is damaged if a record from the newest one's "first required" on is unreadable, if a readable header
follows an unreadable record at the end, or if the newest segment with records, or one after it, is truncated or missing.
A page that the disk cannot read, whichever error it reports, counts as corrupt, and in one of those segments as damage. Its segment is never written again.
A spare always follows that segment. Corruption of only the very last record looks like a torn write. A producer then fails to match its vote note, and needs more answers.

A broker's state is empty, or a version (1), the hash of its tip (32), and the RLP of its fence, a flag that the fence is unknown, a flag that it may lack acked entries, and its newest finality certificate.
Of versions 1 and 2, only the hash is read. A starting broker reads the segment in use, the next
one, and earlier ones back to the start of its tip's block. It checks the others in the background at 64 MiB/s, and logs any damage.
It reads everything first if the state is empty or the end of the store is damaged. A producer always does.
If a spare turns out to hold records, the broker deletes it and writes their entries again.

## Segments

A final block is appended to the active block file, and its proofs to `proofs.tail`: its preconfirmation certificates, and a quorum's signatures that it is final. Its void mark is in its seal.
The proofs are appended to a finished block file 5 s after the last of them, or 30 s if some are missing. That makes it the segment `FIRST-LAST.segment`, which is never changed.
A later proof, or the repair of a block, replaces the whole segment. A backup, a backfill and a repair all copy segments, and check every checksum and hash link before they use one.

A detached certificate names entries that a void abandoned, and has the hashes of all payments that it signs.

### Block files

`FIRST-LAST.blocks` holds the records of up to 1,024 consecutive blocks or about 128 MiB, and then the offset (8) of
each record. `FIRST-RANDOM.active` is being appended to and has no offsets; a start drops its torn tail and finishes it.
The start reads that file from the disk, not the page cache. It searches what follows a corrupt header for bodies with a validly signed seal, and stores those blocks again.
A memo can hold such a body too, so one counts only if its record follows the previous one, or if `proofs.tail` has its finality certificate.
Files overlap where a corrupt block was stored again, until the damaged file is rewritten. If a sync fails, its records are dropped and written again.

## Index files

`FIRST-LAST.index` is an immutable sorted run of the items of those blocks. The newest blocks, at most 128 or about
260,000 payments, are indexed in memory only, and again at start.

A lookup reads one page of a file up to 4 GiB, whose fence pages are cached, and two of a larger one. Files are merged once a lookup would read more than 11 pages of both indexes together,
which keeps it within 20 at any age. Above 4,000 payments/s, each further 4,000 allow one more page, up to 48, which saves most of the merging.
A merge may rewrite the whole index, and is left out while it would take over half of the free disk space.

| Kind | Key | Items |
| --- | --- | --- |
| 0 | Start of a payment hash | one per payment, and one per intent ID |
| 1 | Start of the SHA-256 of an address | one for each party, asset and event address of a payment |
| 2 | Start of a block hash | one per block |
| 3 | Zero | one per void mark |
| 3 | One | one per block whose payments have the next item. Items from version 1 have neither. |
| 3 | End of a payment hash, at least 2 | the same as kind 0 |

Keys can collide, so each match is checked against the block.

The files of `archive/pruned-index/` have the same format. They keep no void marks, and of each address only the last item.
A file that was copied in part may have an address at the last possible index of its last block, which stands for "at or before".

## Snapshots and retention

A snapshot is saved about every million payments, or every half as many payments as there are accounts if that is more.
A busy chain waits for 30 blocks, but not beyond 4 million payments.
It is published only after the blocks up to its height are on disk. With a retention, older blocks are refused as
pruned at once, and their files are deleted once the older of the two snapshots no longer needs them and their index is on disk.
That index then moves to the pruned index. A start counts a block as pruned, whatever the retention is now, if it is not stored, and is below the manifest's floor or in the pruned index.
Any other absent block is missing. A backup and the disk of an earlier release have no floor, so their first start counts the indexed blocks before all block files as pruned.

From about 8.5 million accounts and records on, a [delta](../internal/state/ledger/delta.go) is also saved every 2 million payments, or every 3% as many as there are accounts if that is more. Snapshots and deltas together write at most 128 MiB/s.
A start applies a delta only in place of stored blocks that end with its seal. So no download, backup, recovery or retention depends on one.
A snapshot deletes the deltas that it covers, and a save that finds the disk full deletes all. Once they take half the size of a snapshot, one is due, and at its whole size no more are saved.

A snapshot is no copy of its blocks. The entry store keeps a final block until the block files hold it, and a start writes those that precede its snapshot in the background.
A producer adopts a downloaded snapshot only if a peer that agrees with its own newest final block has written its archive up to that snapshot.

## Object storage

The producers upload blocks in turn, and one stands in for another after 5 s. Each checks every object's header after 30 s, and reads the object back before it deletes its own copy. It uploads it again if that is damaged or lacks a proof.
It overwrites another block only if that is of an earlier generation.

## Migration

A producer converts an archive without a `manifest` before it starts, and a restore converts a backup before version 4. No block is copied. It needs space for the proofs and for the largest index file, and continues after a kill.

1. Each index file is rewritten.
2. Unless 872b478 has done so, the index and the certificates are compared with the blocks. An earlier restore could keep those of a replaced chain, and they are deleted.
3. The files of `certificates/` and `finality/` move into segments.
4. The manifest is written, and the files that it replaces are deleted.

The parts of an earlier backup can end at different heights, so the restore then cuts all of them at the last block that a replay from the snapshot reaches.

A restore by d2651fa or v0.1.0 could keep the index of blocks that its backup lacked. The [migration](../docs/formats/storage.md#migration) compares the stored blocks with it. A pruned block cannot be compared,
so the index that those releases wrote proves no absence unless you set [`was_never_restored`](../docs/configuration.md).

## Recovery evidence

A file has at most 2^20 certificates, and a plan 2^23 entries after its snapshot.

## Archive protocol

Nodes read a producer's archive with `POST /archive/v5/METHOD`, with RLP bodies; `internal/storage/archive/archiveapi/protocol.go` has the types.
Status 204 means absent, 410 pruned, and 503 behind or overloaded. The header `Archive-Height` gives the archive's height,
up to which a client that reads blocks in order fetches three ahead. Producers and gateways send their certificates to
`upload-certificates`, at most 256 blocks a request, until a quorum has them on disk. A producer checks one request for at most 250 ms.
The header `Archive-Generation` gives the generation of the newest final block. A client discards an answer whose generation is below one that it knows, except to `compare`.
`finality` returns the signatures that a producer has of up to 128 final blocks, and waits up to 750 ms for the last one to become final.

Producers compare their archives with `inventory` (the blocks that one holds) and `certificate-counts`, and copy the pruned index with `index`, which counts as a snapshot request.

`compare` says whether a block is on a producer's final chain, and gives its newest final block, the newest generation that has built on it, and how far its archive is written. It is the only method that a restored producer answers before its chain is confirmed.

`segment` answers with a first and a last block (8 bytes each), and their segment. It counts as a block range. With an object storage it also serves expired blocks that are still stored.

`blocks` streams a range of blocks to a node that catches up. Each is its length in 4 big-endian bytes and its RLP. The client holds at most 64 MiB, or two blocks, ahead of its replay.
A producer asks `block` and `blocks` to follow each block with its finality signatures, so that it can prove a copied block if its peers stop.

`payment-at` returns the payment at a block and index. `unresolved` asks whether the producer has a payment on disk in a batch that is not final, and returns its bytes. It has a budget of its own, with the limits of the lookups.

| Requests | Concurrent | Work time | Bytes per second | Queue |
| --- | --- | --- | --- | --- |
| lookups | 4 | 1.5 cores | 32 MiB | 512, for 200 ms |
| lookups and blocks that read the object storage | 32 | | as above | 256, for 200 ms |
| blocks | 8 | one core | 256 MiB | 256, for 1 s |
| block ranges | 16 | | 512 MiB | 64, for 1 s |
| snapshots | 4 | | 512 MiB | 64, for 3 s |
| finality signatures | 2 | half a core | 32 MiB | 512, for 500 ms |
| uploads | 2 | half a core | | 256, for 1 s |

## Scrub

Each producer reads its whole history from the disk, bypassing the page cache, and checks every checksum. It pauses for 15 s and starts again. A scrub reads 32 MiB/s, or twice what the chain writes, and
uses at most a quarter of the disk's time. After a restart it continues at the file that it had reached. It needs no configuration.

| Damaged or missing | Repair |
| --- | --- |
| A block | It is downloaded from a peer, and its segment is written again. |
| The index | One page is rebuilt from its parity, and a file from the blocks. That of pruned blocks is downloaded from a peer. |
| Certificates and finality signatures | They are fetched from the peers. |
| A snapshot | It is renamed to `.unusable`, which you may delete, and a new one is saved. |
| A delta | It is deleted, and a snapshot is saved. |

Meanwhile the peers answer for the damaged part. [Three alerts](../docs/runbook.md#zanzibarblocksunderreplicated) report blocks with fewer than two good copies, corruption, and an overdue scrub.

## Other files

A producer also keeps its [vote note](../docs/guarantees.md#lost-and-old-disks) in `/dev/shm/zanzibar-UID-GENESIS-NAME`: version (1), length (1), the RLP of the promised epoch and the tip,
both as on disk and as being written, with a checksum of the data directory's path, and then a checksum (4). Without it, the next start needs more answers.
Beside a devnet's notes, `zanzibar-UID-GENESIS-devnet` holds the path of its directory.

A running producer creates a deleted directory of `archive/` again within 2 s.

A backup's `manifest.json` has the format version, the genesis hash and the height. Its `checksum.json` is the CRC-32 (IEEE) of all earlier names and contents. A restored directory has no `initialized` file.

A broker's `config-changes-generation.json` has `formatVersion` (1), and the generation for which `zanzibar recover` installed its changes, unless that is 0.
