# api-13: some cursors resumed silently on a restored chain

**Found by** the model that wrote the [cursors' anchors](../cursor-anchor.md), which left these cases open.

**Symptom.** After "All producers lost", a client kept lost payments and skipped new ones, with no error.

| Cursor | Cause | Fix |
| --- | --- | --- |
| Of a listing, whose block is pruned | The check needed the block's seal. | The anchor is looked up in the pruned index, which keeps 62 bits of each block hash. |
| Of a listing, version 1 | It has no anchor, so nothing was checked. | It follows a payment of its address, so that slot must still hold one. Its height is checked too. |
| Of a subscription, version 1 | It has only a height. | **Open.** |

The first fix needed another: a lookup by block hash answered "absent" on a producer that lacks a part of the pruned index. It now answers "pruned", as that of a payment does.

**Why the last is open.** The cursor for height N of the lost chain has the same bytes as the one for height N of the restored chain, and no block records a restore. So the answer is the same for both.
Refusing both would break every stored cursor of v0.1.0, and recording restores would change the chain's format. A reader is exposed only if it has not connected since v0.1.0, because any checkpoint gives it version 2.

**Tests.** `TestPageCursorOfAReplacedChainIsRefusedAfterItsBlockIsPruned` and `TestPageCursorOfVersion1IsRefusedIfItsPaymentIsGone` in `internal/api/walletapi`.
`TestCursorOfVersion1IsRefusedOnARestoredChainOfItsHeight` in `internal/api/readerapi` is expected to fail.

**Cost.** One more lookup for each call with such a listing cursor. On a chain that v0.1.0 has pruned, an unknown block hash gives -32001.

## The last case

"No block records a restore" stopped being true when recoveries began to start a generation. Only v0.1.0 issued cursors of version 1, and it had no generations, so such a cursor precedes every recovery
that a chain records. `checkAnchor` now refuses it with `chain replaced` once the head's generation is above 0. The test is a regular one, and failed without the fix.

A more exact rule was rejected: accept the cursor if its own block is of generation 0. Solo blocks on top of a backup repeat their parent's epoch, so they look like the old chain's.

A restore by v0.1.0 or d2651fa recorded nothing, and no check can find it. The changelog announces the end of version 1.
