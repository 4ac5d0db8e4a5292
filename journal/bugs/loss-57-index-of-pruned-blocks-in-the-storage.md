# loss-57: the index of pruned blocks was not copied once it had moved to the storage

**Found by** a model reading the code. It was never released.

**Symptom.** `history_url` is added to a pruned chain. An index file that covers pruned and retained blocks later moves to the storage, and is the only trace of the pruned ones.
A replaced producer asked its peers for that index, was told that it is lost, and became ready without it. By itself it then answered "may be pruned" for every unknown hash.

**Fix.** A producer also exports its index in the storage.

**Test.** `TestIndexOfPrunedBlocksIsCopiedFromThePeersStorage`.
