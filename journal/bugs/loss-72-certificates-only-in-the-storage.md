# loss-72: a stored block hid the certificates that only the object storage had

**Found by** a model testing recoveries, as a lead: after a recovery with a stale survivor and the removal of the retention, formerly expired blocks had no preconfirmation proofs.

**Symptom.** `zanzibar_getPreconfirmation` gave null on every node for 113 of 187 preconfirmed payments, although the storage held their certificates.
That took a survivor that lacked certificates of its own blocks, here by the loss of its `proofs.tail`. Four runs that only killed it just after a catch-up showed nothing, one of them on df36867a, and neither did a first run without that file. So the lead's own trigger is not known.

**Cause.** Proofs went only from the producers to the storage. The replacements copied the survivor's blocks, compared certificates only with each other, and never read the object of a block that they stored.

**Fix.** Each producer already compares every block that it stores with its object. It now also takes the valid certificates that only the object has. Two runs then lacked no proof.

**Test.** `TestProducerTakesTheCertificatesThatOnlyTheStorageHas` in `internal/storage/archive`.

**Cost.** No further request, but for one more comparison of a block that has gained a certificate. Until the comparison reaches a block, the answer is still null.
