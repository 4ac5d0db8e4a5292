# loss-65: a change of `history_url` pruned the blocks that expired after the copy

**Found by** a model that followed "copy the objects first".

**Cause.** What a producer knew of the storage belonged to one URL. After the change, a block without an object and without an index counted as pruned. Its condensed index came from a peer, and then kept the block from ever being indexed again.

**Fix.** `archive/storage.json` keeps the last URLs, and the blocks that have had an object at any. Such a block is never "pruned": it gives -32005, and counts as missing. The producer copies it from an earlier URL, with a conditional write. A block that has only a condensed index is indexed again once it has an object, which also heals a chain that was hit before, once its objects are copied.

**Rejected.** Refusing to become ready until the operator has copied again would need a further setting for a storage that is gone for good.

**Tests.** `TestChangedURLLosesNoExpiredBlock`, `TestRestoredObjectsReplaceTheirPrunedIndex`, `TestProducersShareAStorageThatLosesObjectsAndMoves`.

**Limit.** An earlier release has not recorded its URL. If the URL changes in the same restart as the program, the blocks are reported, and the operator has to copy them.
