# security-33: a height that was linked once vouched for any final block of that height

**Found by** a model attacking the fix of [loss-54](loss-54-objects-of-a-replaced-chain.md). It was never released.

**Symptom.** After a recovery, a replaced producer follows the hash links of the objects up to the current generation, and remembered the heights on that path. Whoever can write the storage then puts back
the lost chain's first block, which has valid finality signatures and the right parent. The producer copied it to its disk.

**Fix.** It remembers the heights by generation. Two final blocks of one height differ only if their generations do.

**Test.** `TestLinkedHeightVouchesForNoBlockOfAnotherGeneration`.

**Limit.** For an expired block, the index in the storage decides whether one of an earlier generation is served. A writer of the storage can add a block of a replaced chain to it.
