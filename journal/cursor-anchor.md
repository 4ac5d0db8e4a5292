# Cursors after a restore

## Problem

A cursor named its final blocks by height alone. After a backup at block 82, a reader followed to 117 and all producers were restored. The reader
resumed without an error, kept three lost payments and never got two final ones.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| A restore counter in the chain, copied into each cursor | Not built. It changes stored formats, two restores of one backup count alike, and it refuses cursors from before the backup, which are still right. |
| Send a `void` | Not built. One hash does not tell where the chains part, so the void would cover the whole chain. Readers also treat `final` as beyond any void. |
| A prefix of the newest final seal's hash in the cursor, and an error | Chosen. It adds 16 characters to a cursor, and one lookup of a seal to a subscription that starts outside the gateway's window. |

Comparing hashes is not enough. A chain that was restored from yesterday's backup reaches the cursor's height tomorrow, and until then it looks like a gateway that is behind.
So a gateway whose view has passed a quorum's barrier refuses a cursor more than two blocks past its head. That check also covers cursors of version 1.

The page cursor of `zanzibar_listPayments` had the same fault, and now carries a prefix of the block hash of its last payment.

## Mistakes

The barrier check failed 6 seeds of the test of readers that switch gateways. Its fake gateways lagged by up to 7 blocks and still passed every barrier, which
`chainview.Consistency` forbids. They now fail barriers; the seeds and the checks are unchanged. The failure also showed that a failed barrier must leave the reader waiting, not refuse it.

## Open

See [api-13](bugs/api-13-cursors-after-restore.md) for cursors of version 1, and page cursors whose block is pruned.
