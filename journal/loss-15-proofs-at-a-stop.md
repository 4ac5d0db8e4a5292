# loss-15: proofs that a stop of several nodes takes away

**Found by** a model that checked a record against the promises (56 cases), and from the documents. It has three parts, and one is fixed.

## Fixed: the brokers' acks, after finality or at a graceful stop

**Cause.** A certificate was queued just after its block, so it often waited for the next block, or 2 s. Those of the open block were never written.

**Fix.** The write starts at once. A producer that stops gracefully writes the certificates of its open blocks, as detached ones.

**Test.** `TestPreconfirmationOutlivesAGracefulStopOfAllNodes` in `test/readers`.

**Cost.** Up to one more sync per block, and 32 bytes per payment of the open block at each stop of a producer.

## Open: the acks of the open block, when all producers and gateways crash

The payments keep their positions and get finality proofs. Only `zanzibar_getPreconfirmation` gives null. No fix was built. A certificate exists only after the acks, so it needs a second fsync before every answer,
which the 100 ms would have to absorb on slow disks, or brokers that sign old prefixes again. `TestCertificateIsArchivedBeforeItsBlockIsFinal` in the simulator is expected to fail.

Writing the open block's certificate in the background was considered too, and not built. It would make that test pass and leave the bug, for the answers given during the write.
It also rewrites 32 bytes per payment each time, because the certificate of a block that is not final must be stored as a detached one.

## Open: no finality proof while two producers that stopped just then stay down

The call gives -32005 until either returns. Nothing is lost, and no answer is wrong.

A producer may sign only a block that it knows to be final, so the second signature comes at least one message after the first producer knows. If both peers stop between those two, the survivor knows of a final block that it cannot prove.
No exchange closes that interval. The survivor could only hide the block until it has both signatures. That adds a round trip to every final answer, and it would then deny a block that another node has reported as final. It was not built.
`TestLastProducerProvesABlockThatBecameFinalAsItsPeersStopped` in `internal/storage/archive` is expected to fail.
