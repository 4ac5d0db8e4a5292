# crash-10: no quorum with one producer behind the retention and one down

**Found by** a model testing the producers.

**Symptom.** Two connected producers made nothing final. One kept asking for a block that the other had pruned.

**Cause.** The archive client says "pruned" only if every producer does, and only that answer led to a snapshot.

**Fix.** A catch-up, of a producer or a gateway, takes a snapshot once the producers that answer have said only "pruned" for 2 s. Clients' reads keep the strict rule, because the silent producer may retain the block.

**Test.** `TestCatchUpDoesNotWaitForAProducerThatIsDown` in `internal/storage/archive/archiveclient`.

**Cost.** A node may take a snapshot although a peer that returns later has the blocks. A producer then downloads them in the background.
