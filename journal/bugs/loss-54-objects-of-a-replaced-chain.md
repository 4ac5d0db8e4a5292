# loss-54: objects of a replaced chain decided what the index holds

**Found by** a failure of `TestOnlyALaterGenerationReplacesTheObjectsAndTheIndexOfAnotherChain` in CI, and by a model reading the code. It was never released.

**Symptoms.** After a recovery without the storage, that keeps the lost blocks until a producer overwrites them.

1. A start deleted a correct index file whose last block had such an object, and could not build it again. The test failed only if its load happened to end a file at that block.
2. A new disk kept its predecessor's index of the lost chain, because the objects agreed with it. A final payment then read as absent.
3. A new disk that had no block yet indexed the lost blocks, and then served them.

**Cause.** Each check took one object for the truth about its height.

**Fix.** `coldchecks.go` has all checks of a stored block. The hash of a height comes from a local block, from the next block if that is known to be of this chain, from a peer's `compare`, or from hash links up to the snapshot.
Index files are checked newest first, so each needs one object. Files that the manifest lists are not checked again. Following the links alone would read the whole history at each start after a recovery, and would fail at a lost object.

**Tests.** `TestObjectOfAnotherChainDeletesNoIndexFile`, `TestReplacedProducerUsesNoIndexOfAReplacedChainWhoseObjectsRemain`, `TestReplacedProducerIndexesNoBlockOfAReplacedChain`, `TestPeerConfirmsTheBlocksBeforeALostObject`.
