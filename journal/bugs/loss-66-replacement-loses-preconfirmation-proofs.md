# loss-66: replacing the producers in turn lost the preconfirmation proofs of expired blocks

**Found by** a model testing the object storage.

**Cause.** Three gaps. A producer that had missed a certificate uploaded the block without it, and the others compared only the header, until their deletion of the block two snapshots later. A new disk copies no proof of an expired block, and was ready regardless. And an upload overwrote whatever a peer had stored meanwhile, because loss-55 had wrongly assumed that S3 has no conditional write.

**Fix.** The check of an upload reads the object's proofs instead of its header, still in one request, and at once if the block has expired. A certificate that arrives later makes its block pending again. Each upload of a block is conditional: `If-None-Match` or `If-Match` on S3, and a hard link or a lock of the replaced file in a directory. A new disk is complete only once no peer reports a certificate of an expired block that it has yet to compare. That uses the existing request for certificate counts, to which an earlier release answers 0.

The same comparison now adds a producer's finality signature to an object that lacks a quorum's. A block that expired before the producers had exchanged theirs kept one signature for ever, so its proof needed a running quorum.

**Tests.** `TestProducersThatNeverMetCompleteTheFinalityCertificateOfAnObject`, `TestCertificateReachesTheObjectBeforeItsBlockExpires`, `TestConcurrentUploadOverwritesNoCertificate`, `TestReplacedProducerWaitsForThePeersCertificatesOfExpiredBlocks`, `TestOneConditionalWriteToADirectoryWins`, `TestS3Faults`.

**Cost.** A block is uploaded in one request from memory, with at most 256 MiB at a time. A read-back takes one more small request. A server that answers 501 to a condition gets a comparison of versions just before the write instead.
