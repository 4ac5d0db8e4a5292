# loss-48: a replaced producer was ready before it had the history

**Found by** a model that read the code and the manual.

**Symptom.** The manual's first rule is to change one producer while the other two are ready. Replacing all three disks by that rule destroyed the blocks that no replacement had copied yet. A warning further down named `wait_for_history`.

**Fix.** `/readyz` fails while `CountUncopiedBlocks` is above 0.

**Wrong guess.** The existing `CountMissingBlocks` looked sufficient. But a block that every producer has lost stays missing until an operator restores it, and all three producers would then fail `/readyz` and stop every
procedure that waits for it, including the one that restores the block. So a block does not count once every peer has answered that it lacks it too. A silent peer may hold anything. The copy of the proofs no longer waits for such a block either.

Checking only replaced disks was also rejected: a disk that was rolled back, or that skipped blocks with a snapshot, has the same gap without the mark.

**Tests.** `TestReplaceTheMachinesOfABrokerAndAProducer` in `test/operations` now requires the history at the moment of readiness. `TestOnlyBlocksThatAPeerMayHoldCountAsUncopied` in `internal/storage/archive`.

**Cost.** A replaced producer votes as early as before, but is ready only after the copy, which can take days with a long history.
