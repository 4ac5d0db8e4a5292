# loss-17: a restore undid key changes

**Found by** a model testing backups.

**Symptom.** After "All producers lost", the keys that were replaced after the backup signed again, and nothing said so. A proof verifier with the published list refused the new chain's proofs.

**Cause.** The changes are part of the chain. `zanzibar change submit` could record a list again, but no step of the procedure said so, and no node that outlives the producers used its own copy.

**Fix.** A gateway stores the final changes. Once a quorum vouches for its view, it compares them with the chain's and submits what is missing, in order. A change is not tied to the block of
its record, so the same bytes are valid again and the published list stays right. The gateway is not ready while the chain's newest key of a node is one that its file retires.
The procedure has a step for the case that the gateways' disks are lost too.

**What remains.** A change keeps its height, so the old key signs from the backup's block up to it, as the published list says. A change whose height is less than 10 blocks away cannot be recorded
again, and needs a new proposal. Relaxing that rule would change which blocks are valid.

**Wrong guess.** The test first backed up a chain without a final block, from which no chain restarts. A backup now waits for block 1.

**Test.** `TestRestoredChainRegainsItsKeyChangesOrSaysSo` in `test/operations`.

**Cost.** A gateway of a chain with changes is ready up to 100 ms later.
