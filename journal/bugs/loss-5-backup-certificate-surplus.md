# loss-5: a backup held certificates of blocks that it lacked

**Found by** a model testing backups.

**Symptom.** With default settings, after "All producers lost", the first payments of the restored chain never got their preconfirmation from the history.

**Cause.** That of [loss-4](loss-4-backup-index-surplus.md). A slot keeps the certificate with more payments, so one of a lost block displaced that of the new block.

**Fix.** A backup and a restore cut the slot files after the last block, and leave out later detached certificates.

**Tests.** Those of loss-4, which also check the certificates.

**Cost.** None.
