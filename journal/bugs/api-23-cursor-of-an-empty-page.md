# api-23: the cursor of an empty page skipped payments after a restore

**Found by** a model testing the clients.

**Symptom.** A merchant listed from `finalized`, got no payment, and polled with the cursor. After a restore to a lower height, its payments below that cursor were never listed, with no error.

**Cause.** A cursor got its anchor, a prefix of a block's hash, only from a listed payment.

**Fix.** The cursor of an empty ascending page is anchored to the page's first block once that is final. That always holds for a tag. A cursor without an anchor gets one with its next page.

**Test.** `TestCursorOfAnEmptyPageIsRefusedOnAReplacedChain` in `internal/api/walletapi`.

**Cost.** One lookup of a header for each such page. A `fromBlock` that is a future or a pruned number has no block to name.
