# Segments

## Problem

Certificates, alternate certificates, detached certificates, finality signatures and copied void marks were five stores beside the blocks, with four marker files. Each had its own path for
copies, scrubs, backups and the retention, and a block could arrive without its proofs. The archive had 30 of the 46 bugs that lost data, and no simulation ran it.

## Options

| Option | Verdict |
| --- | --- |
| Put the proofs of a block into the record of the next. | A proof can come minutes later, from a gateway or a peer, and v0.1.0 has none. It needs a second path anyway. |
| Copy finished blocks into a new segment with their proofs. | It doubles the writes, 200 MB/s more at a million payments a second, and a migration would copy the whole history. |
| **Append the proofs to the finished block file, and rename it.** | Chosen. A block is written once, and a block file of any release is a prefix of its segment. A late proof rewrites one segment. |
| List every segment in the manifest. | A year has 150,000, so it needs a log with compaction, and its loss needs a rebuild from the names anyway. The manifest holds only what the names cannot show. |

Producers cut their files at different blocks and hold different signatures, so segments are not identical across them. A copy is therefore made for any range (`PlanCopy`), and the receiver
verifies it, merges it with its own proofs and stores it with one rename (`Import`). The backfill, the repair of a damaged file, a late proof and the backup all use that pair.

## The simulation

`TestSimulatedDiskFaults` runs the tasks of a real store in a seeded order on `faultydisk.Device`. Only writes and syncs go through that device, so the store needed no virtual file system:
the real directory plays the page cache, and a power loss builds a new one from the synced state and a random part of the later pages, sizes, renames and deletions. As on Linux, a failed sync drops its pages.

The tasks run one at a time, so it finds no race between two of them.

## Wrong guesses

- The first backfill asked the other peers for missing certificates after it had stored the segment. For a moment, and for good after a crash, the history then counted as complete. An existing test caught it, and the question now precedes the rename.
- The first manifest test compared bytes, although the copied void marks change that file after a restart.

## Checks of the simulation

Each of these edits makes seeds of the default 48 fail: no sync of the tail (21 seeds), of a new segment (21), of its directory (10) or of a block (24), and late proofs that are dropped (39). Deleting a block whose index is only in memory failed none of those, and one of 400.
600 seeds of the unchanged code passed.
