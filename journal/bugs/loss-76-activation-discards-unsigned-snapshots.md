# loss-76: activating protocol version 3 made the stored snapshots of df36867a unusable

**Found by** a model testing the fix of security-43, which caused it. `restore --history` exited 0 at block 0, and a recovery offered only the loss of the whole chain.

**Cause.** An unsigned snapshot was refused once the newest stored block had version 3. A signed one came only after a whole scrub, or with the next due snapshot.

**Fix.** Only the version of the snapshot's own block counts, so no snapshot of df36867a is ever refused for this. An unsigned snapshot postpones no upload, so a producer signs one within seconds of its upgrade. A restore fails if it would end at block 0 before a gap.

**Tests.** `TestUnsignedSnapshotOutlastsTheActivationOfProtocolVersion3`, `TestSnapshotIsSignedAtOnceIfNoStoredOneIs`, `TestRestoreFailsIfNoStoredBlockConnects`.

**Cost.** A writer of the storage who deletes the signed snapshots can offer a real state from before the activation with forged notices. The loss of the chain was the greater harm.
