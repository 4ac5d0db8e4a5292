# loss-22: a restore lost the finality proofs of blocks that the peers had pruned

**Found by** a model testing the archive's fixes. d2651fa has it too.

**Symptom.** The producer with the longest retention was restored from its own backup. Its older payments then had a preconfirmation at best, and no finality proof.

**Cause.** A backup omitted `archive/finality`, because two producers can sign a block again. That needs two that still hold the block, and the keys of its height.

**Fix.** A backup holds the finality files, truncated at its height. A surplus slot would count as complete on a chain that restarts from the backup, and the new block would never get its own.

**Tests.** `TestRestoredProducerProvesBlocksThatNoPeerCanSign` in `internal/storage/archive`. `test/compatibility` restores backups of versions 1 and 2.

**Cost.** 256 bytes per block in a backup, whose format has version 3. Earlier releases refuse it. An older backup cannot give back signatures that it never held.
