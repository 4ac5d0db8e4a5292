# loss-69: full disks and a restart lost the proofs of preconfirmations

**Found by** a model testing the core with full disks.

**Symptom.** After 26 s of full disks and a stop of all nodes, 47 of 83 preconfirmed payments had no certificate.

**Cause.** The state record kept four certificates, while a leader takes payments until its archive is 30 blocks behind.

**Fix.** No certificate leaves the record before the archive has it. A leader with 128 refuses payments, which bounds the list. The same record kept four finality certificates, and now keeps 64.

**Test.** `TestCertificatesOutlastAStalledArchive` in the simulator.

In 3 of 17 reruns of the finder's script, with several clusters on the same 3 cores, a gateway still gave no proof for some payments. In the two runs that were examined, the answer was -32005 for a full queue of history requests, and a second request gave every proof.

**Cost.** While the archive lags, each record has one more certificate of each kind for each block of the lag.
