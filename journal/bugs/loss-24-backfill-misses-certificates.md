# loss-24: a backfill dropped the certificates of a block whose lookup failed

**Found by** a run of CI, in which `TestEmptyProducerDownloadsAndBackfills` took 37 s instead of 3 and then lacked the certificate of block 20.

**Symptom.** A producer that had downloaded its blocks reported 0 missing blocks, and had no preconfirmation proof for one of them once its peer was gone. Only the next scrub would have copied it.

**Cause.** `copyCertificates` ignored the error of its lookup, which times out after 1 s. The comparison with both peers of loss-7 ran only on an empty or restored disk,
not on one that had merely been down for long. That the lookup timed out in that run is inferred: withholding the answers gives the same failure.

**Fix.** A failed lookup that leaves part of a block uncertified starts the same comparison, from that block on, and `archive/incomplete` records it before the block is stored. The scrub's own lookups already report their failures.

**Tests.** `TestCertificatesThatABackfillMissedAreCopiedLater`, which failed without the fix. `TestEmptyProducerDownloadsAndBackfills` now waits for 0 missing blocks, where it asserted that at once.

**Cost.** After a download during which a peer was down, `zanzibar_producer_missing_blocks` can stay above 0 until that peer returns.
