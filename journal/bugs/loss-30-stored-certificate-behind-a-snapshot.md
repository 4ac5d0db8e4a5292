# loss-30: a leader that returns past its last block drops that block's certificate

**Found by** a model reading the fix of loss-15. It was shown on a simulated leader's disk, not on real processes.

**Symptom.** The leader and the gateways crash, so only the leader's state record holds a certificate. The leader returns with a snapshot or downloaded blocks.
If a void has cut that block meanwhile, `zanzibar_getPreconfirmation` has no proof. Otherwise the certificate stayed in memory until the backfill reached its block.

**Cause.** A start took every block up to the restored height for one that its own disk held as final, and listed the certificate without the payment hashes. The archive can use that form only if the final block has the certified entries.

**Fix.** A start also stores each certificate with the payment hashes from the entry store, at once.

**Test.** `TestStoredCertificateKeepsItsPaymentHashesBehindTheFinalHeight` in the simulator.

**Cost.** 32 bytes per payment of up to four blocks, at a start of a producer that has just led.
