# loss-61: a recovery dropped the blocks of a collected backup

**Found by** a model testing recoveries.

**Symptom.** With replacements that had been started, `recover` with `collect --backup` exited 0, and 170 final blocks were on no producer.

**Cause.** The evidence holds no block up to its base. `apply` asked for a restore only if the archive was empty, and a started replacement has the survivor's blocks.

**Fix.** Each evidence file lists the blocks of its source. The plan prints those that only a backup has, and those that only one producer has. `apply` refuses a lost producer that lacks the former, and a survivor that no longer has the latter, unless the object storage has them. An original disk that is named as lost does not count as a holder.

A first version also required the sole copies of a producer that is named as lost. That left no way to go on after the survivor had died between `collect` and `apply`.

A full disk made `apply` and `fence` wait without end. They now fail.

**Tests.** `TestStartedReplacementMustBeRestoredFromTheCollectedBackup`, `TestHistoryOfABackupIsRequiredOfTheLostProducers`, `TestFullDiskFailsAWriteThatMustNotWait`, and `TestInterruptedProceduresLoseNoPayment` in `test/durability`.

**Cost.** Evidence and plan files have version 2.
