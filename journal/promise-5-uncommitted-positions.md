# promise-5: a solo block contradicts a preconfirmation before its mark

**Found by** a model testing producers. A leader that was cut off had an uncommitted payment at index 0, the other two preconfirmed another there, and its mark started at 1.

**Cause.** The mark started at the solo open, as if everything before that were committed.

**Fix.** A solo seal's mark starts no later than the first payment that is not known to be committed. The audit cannot recompute that index, so such a header has version 2 of the extra data, and the audit accepts any earlier mark under that version.

The same mistake has a second form. A leader that is cut off just before its seal is due seals under its quorum epoch, with no mark at all, and every normal seal has an uncommitted last batch. No header can cover that. So `zanzibar_getVoids` reports a provisional mark for such a block once a solo block follows it. If both other disks are then lost for good, that block becomes final without a mark, which is part of what `--accept-data-loss` gives up.

Opening the solo epoch at the committed entry was rejected: it would abandon batches that the producer holds and that may be preconfirmed.

**Tests.** `TestVoidMarkCoversUncommittedEntries`, `TestSoloChainVoidsTheUncommittedSealBeneathIt`, `TestVoidMarkMayStartEarlyButNotLate`. Every simulated run now compares each solo seal, not only the final chain, with the preconfirmations (test-3).

**Cost.** The format change. An older `zanzibar verify` refuses to audit a chain in which such a block became final.

**What remains.** `TestUncommittedSealThatOutlivesBothPeersHonorsOrVoids` reproduces the second form with both other disks and the log lost, and is expected to fail. The leader cannot know at its seal that it is cut off.
A mark in every seal that has an uncommitted batch would mark nearly all blocks, and a seal that waits for the commit breaks the cadence. The next solo header could carry a mark for its parent,
but every reader of marks (the index, `zanzibar_getVoids`, the audit and `verify --outcome`) takes a mark to be about its own block. That format change was not attempted.
