# The scrub

## Problem

A flipped byte in an old block stayed unnoticed until somebody read the block. An audit lost a final block from every history that way: the copies decayed one at a time.
Two related faults: after a failed `fdatasync`, the backfill's `Finish` synced the same descriptor again and trusted it; and a start truncated the active block file at its first bad header.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to read | The existing read path; `posix_fadvise` and then a read; `O_DIRECT` | `O_DIRECT`. The read path checks the page cache and evicts hot pages. `fadvise` is only advice, and drops pages that lookups need. |
| How fast | A fixed byte rate; a rate and a duty cycle | 32 MiB/s, and at most 25% of the time. A fixed rate is 128 reads a second, which would take all of a disk that is capped at 20. |
| How to repair a block | Overwrite the record; store a second copy; store a second copy and rewrite the file | The last. The second copy is the existing backfill, and takes effect at once. Alone it is not enough: the marks of corruption are in memory, so after a restart the file would count as a good copy. |
| How to find lost certificates | Checksums; a comparison with the peers | Both. A zeroed or truncated slot file has no bad checksum, because a block may have no certificate. |
| How to pass a corrupt header | Search for the next header; search for bodies | Bodies, which also saves the block whose header is corrupt. A payment's data can imitate either, checksums included, so the seal's signature is verified. |
| After a failed sync | Stop the node; drop the records | Drop them, so the caller writes them again. Stopping alone was not safe: the next start read those records from the page cache, synced, and trusted them. It now reads the disk. |

At first the position of a scrub was not stored, and block files were checked in a random order instead. That [was not enough](bugs/loss-14-scrub-restarts.md).

## Measurements

One machine with 32 vCPUs, shared with other work, and a devnet with 800,000 payments (109 MiB of blocks, 34 MiB of index). Single runs.

| Damage on a running producer | Repaired within |
| --- | --- |
| Three places in a finished block file of 108 MiB, until the file had its original bytes | 9 s |
| One byte each in the certificate file and the finality file | 8 s |

The time depends on where in the 15 s pause the damage falls.

A loop of 8 KiB writes with fsync had a p99 of 307, 296 and 317 µs alone, and of 433, 447 and 555 µs beside a reader with the pace of the scrub, in alternating runs of 1.5 s. The median rose from 167 to 175 µs.
The effect on the latency of payments was not measured.

## Wrong guesses

- A test expected one report per damaged file. A truncation in the middle of a scrub is reported twice, once for the blocks that it had yet to read and once for the rest.
- A test took "one finished file" for the end of the repair of the active file. That also holds just before the rewrite. It now waits for the original bytes.

## Damage that was repaired but not counted

`TestScrubRestoresEveryByteWithoutARead` failed once: the certificate file was restored, but the count of corrupt files never became 1. By the code, damage that follows a pass's check of the slots
is overwritten by the same pass's copy from a peer. A write now reads the slot that it replaces, and the next scrub counts it. A unit test has that order of events.

## A false count of under-replicated blocks

In the [second audit](audit-runs.md) at 100,000 payments/s, the metric counted nearly the whole history six times. A peer that does not answer counts as holding nothing, and inventories shared the budget of clients'
lookups, which refuses after 200 ms. That cause is from the code, as no log records the refusal. Inventories now have a budget of their own.

`TestCorruptFilesAreRepairedFromPeers` once found no index file to corrupt. The index is flushed in the background, and a stop does not wait for that, so the test now does.
