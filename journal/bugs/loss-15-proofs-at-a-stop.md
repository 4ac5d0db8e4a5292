# loss-15: proofs that a stop of several nodes takes away

**Found by** a model that checked a record against the promises (56 cases), and from the documents. Six parts are fixed, and one remains.

## The brokers' acks, after finality or at a graceful stop

**Cause.** A certificate was queued just after its block, so it often waited for the next block, or 2 s. Those of the open block were never written.

**Fix.** The write starts at once. A producer that stops gracefully writes the certificates of its open blocks, as detached ones.

**Test.** `TestPreconfirmationOutlivesAGracefulStopOfAllNodes` in `test/readers`.

**Cost.** Up to one more sync per block, and 32 bytes per payment of the open block at each stop of a producer.

## The acks of the open block, when all producers and gateways crash

**Cause.** The leader published a certificate that was only in memory.

**Fix.** The leader puts its newest certificates into the state record of its entry store, and publishes one only after that write (`producer/certificates.go`). A start passes them to the archive.
The record needs no payment hashes, because the same store holds the certified entries.

Two designs were dropped before any code. A write in the background, or a note in `/dev/shm`, would leave the last answers before a power loss unproven. Brokers that sign old prefixes again need the log, and the old leader's key, after the crash.

**Tests.** `TestCertificateIsDurableBeforeItsPreconfirmation` in the simulator, `TestPreconfirmationOutlivesACrashOfAllNodes` in `test/readers`.

**Cost.** A preconfirmation waits for one more write of the leader, which may queue behind that of a batch. The leader's records grow by up to two certificates.
At 1,000 payments/s, with 11 nodes on 3 cores of a busy machine, three alternating runs had a p50 of 17, 22 and 23 ms against 15, 11 and 20 before, and a p99 of 60, 110 and 99 ms against 55, 54 and 96. It was not measured on an idle machine.

## No finality proof while two producers that stopped just then stay down

**Cause.** A producer signed only blocks that it knew to be final, so the second signature came a round trip after finality. The first analysis concluded that no exchange could close that interval. It had taken that rule as given.

**Fix.** A producer signs a seal when it accepts it, and its statuses carry the signature until the peer reports the block as final (`producer/finalityvotes.go`). So the signature arrives before the ack or the report that makes the block final.
It goes only to producers, whose archive neither serves nor stores it until it holds that block as final. The proof's format is unchanged. Producers are trusted not to lie, and one that lied could already get a peer's signature by reporting a block as final.

**Tests.** `TestProducerHoldsAPeerSignatureOfEachBlockThatBecomesFinal` in the simulator, `TestLastProducerProvesABlockThatBecameFinalAsItsPeersStopped` in `internal/storage/archive`.

**Cost.** One signature per block on the sealer's loop, up to 256 at once after a solo chain, and about 110 bytes in some statuses.

## No finality proof for downloaded blocks

**Cause.** A producer asked for the signatures of a downloaded block only later: at once for the newest 128, and in a sweep at least 5 s apart for the others.

**Fix.** A producer's downloads carry each block's signatures, in a catch-up, at a start and in the backfill. It uses them like those of a status, and writes them without a request.

**Test.** `TestLastProducerProvesABlockThatItCopiedAsItsPeersStopped` in `internal/storage/archive`.

**Cost.** Archive protocol 4. About 200 bytes and two small reads per downloaded block, one more sync per step of the backfill, and about 3 MiB of memory.

## No finality proof for a block from the log, or on a gateway without a producer

**Cause.** Signatures travelled only between producers.

**Fix.** Each producer builds the complete certificate from the votes as soon as it knows that the block is final (`producer/finalitycertificates.go`). The signed heartbeat that announces the block carries it.
Single votes stay between producers, because a majority can sign a seal that is then replaced. Every node keeps the certificates of 4,096 blocks in its entry tree, and a fetch result has those of its seals.
Heartbeats alone were not enough: a survivor that catches up sees only the newest. A producer stores the last four with its final position, and a broker the newest with its next write.
A write of its own would delay acks, which [loss-37](loss-37-minority-of-restarted-brokers.md) had already tried.

**Tests.** `finality_test.go` in the simulator, which also checks in every run that a certificate is complete and of a final block; `TestLastProducerProvesABlockThatNoPeerSupplied`;
and `TestProofThatOnlyAGatewayHoldsReachesEveryNode` in `test/readers`, with all producers down.

**Cost.** About 200 bytes in each signed heartbeat and in a broker's record, which no longer holds a whole heartbeat. No further signature is made. A producer's state has version 3.

## No finality proof after a crash between a block and its certificate

**Cause.** Two goroutines wrote them, in either order.

**Fix.** The writer of blocks first stores the certificates for which it has the votes. The state record keeps 64 of them instead of four while the archive is stalled.

**Test.** `TestBlockOnDiskHasItsFinalityCertificateAfterACrash`.

**Cost.** A block waits for the sync of its certificate, which was made anyway.

## No finality proof for the start of a long solo chain

**Cause.** A status had the votes of the newest 256 seals only. The sweep asked for the others at least 5 s later.

**Fix.** A producer signs solo seals as it gets them, 128 in a step. Once it accepts the chain, one status for each peer also carries up to 7,168 older votes, and is repeated each block interval (`producer/oldervotes.go`). Blocks with payments come first. So these votes too arrive no later than the ack.
Sending them during the outage was dropped before any code: a partition would lose them, and nothing acknowledges a vote.

**Test.** `TestProducerHoldsAPeerSignatureOfEachBlockOfALongSoloChain` in the simulator. On real processes, the peer was killed as 280 solo blocks became final: the first three payments had no proof before, and all had one after.

**Cost.** About 110 bytes per solo block in one status, at most 800 kB. A follower signs solo seals that may be abandoned.

## No finality proof from brokers that have restarted

**Cause.** A broker stored only the newest certificate. A fetch also lacked the certificate of a seal that its requester had got before it was final.

**Fix.** A broker writes each certificate to a slot of `finality.slots`, in the background, so no ack waits for it. A fetch result also has the certificate of the block before its first entry.

**Tests.** `TestLastProducerProvesTheBlocksOfRestartedBrokers` in `test/readers`, and those of `internal/storage/finalityfile`. A first version of the test restarted the brokers after the last quorum. The survivor then learns no final height, and calls none of those blocks final.

**Cost.** One small write and sync per block on each broker, and 2 MiB of disk.

## What remains

The call gives -32005 until a second producer returns, for a block whose certificate has not reached the survivor. Nothing is lost, and no answer is wrong.

- The block is more than 4,096 back in what the survivor reads from the log, or beyond the votes above in a solo chain.
- The survivor was cut off from its peers while a solo chain of over 256 blocks became final, and has that chain from the log.
- The one status with the older votes was lost, and the peer stopped before its repeat.

Not reporting such a block as final would hold back the certified blocks after it, and deny what clients have already been told. A proof through the certificate of a later block and the headers between would close all cases, but every verifier would have to learn it, and those of df36867a would call it invalid. It was not built.

`TestLastProducerProvesABlockWhoseCertificateNoNodeHolds` is expected to fail.
