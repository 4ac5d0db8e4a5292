# loss-2: a restart with over 64 unarchived blocks stopped the chain

**Found by** a model testing the producers.

**Symptom.** After full disks, or a SIGKILL just after a long solo chain became final, every payment got "the history index is behind", also after more restarts.

**Cause.** The sealer kept at most 64 unarchived final blocks in its tree. A start finalized all stored blocks at once and pruned the older ones before the embedded gateway, which feeds the archive, had fetched them. No archive had them either.

**Fix.** The tree is pruned only up to the archived height, in every step. [crash-6](crash-6-archive-queue.md) bounds the memory. The entry stores were never trimmed in this state, so a stopped cluster recovers by starting the fixed program.

**Tests.** `TestRestartWithManyUnarchivedBlocks` in the simulator. `TestFinalBlocksSurviveInTheEntryStores` in `test/operations` starts from the same files as such a cluster.
A cluster of real d2651fa processes was also stopped this way, with full volumes. On the fixed program it confirmed a payment again and passed `zanzibar verify`.

**Cost.** The memory of the unarchived blocks, which the archive's queue already held.
