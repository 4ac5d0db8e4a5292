# loss-3: a backup of a replaced chain was served, and replaced the healthy producers' blocks

**Found by** a model testing backups, restores and upgrades.

**Symptom.** After "All producers lost", one producer was restored from a later backup of the old chain. Lost payments read `final`. If that backup was the higher one, the other two stopped, and at their restart took its snapshot.

**Cause.** Only the genesis was compared, and both chains have the same one.

**Fix.** The archive method `compare` judges a block against a producer's queue, block files and indexes, so it also works for pruned blocks. Two archives are compared at the lower of their heights.

- A disk with blocks and no state record waits, with only `compare` open, for one running peer that has its newest block, or for both peers without a conflict. It exits if a running peer contradicts it.
  It must not join first: its claim of a higher final block alone stops the others.
- Any other disk exits only if both peers contradict it within the 300 ms of a start.
- A snapshot needs a peer that agrees with both the snapshot and the local final block, which may be in the entry store only.

`zanzibar restore` asks no peer. It also runs when all are down, and the answer could change before the start.

**Tests.** `TestRestoredChainIsConfirmedByThePeers`, `TestOnlyBothPeersStopAProducerWithItsOwnDisk` and `TestSnapshotOfAnotherChainIsNotAdopted` in `internal/storage/archive`; `TestBackupOfAReplacedChainIsNotServed` in `test/operations`.

**Cost.** A restored producer that starts alone seals nothing, like one with an empty disk. The archive protocol has version 3.
