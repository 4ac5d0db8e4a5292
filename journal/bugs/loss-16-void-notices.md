# loss-16: a restart lost void notices

**Found by** a model reading the code. Reproduced in the simulator: after all three producers restarted, a node never listed the lost position of a voided payment.

**Cause.** The notices were derived once, in memory, when the marked block became final. A restart after that block was archived did not derive them again.
Reading also showed that none were derived for a batch of a later block than the one that abandoned it, or by a producer that passed the block with a snapshot.

**Fix.** The sequencer keeps abandoned entries that can have been preconfirmed until it has seen the final block of their height. After a restart it reads that block from the archive.
The entry store keeps the batches until the notices are final. A follower sends its notices to the leader, so a producer that gets no turns does not keep them for ever.

**Tests.** `TestVoidNoticesOutliveARestartOfAllHolders` in the simulator, and `internal/producer/voids_test.go`. The first version passed without the fix, because one producer had not archived the block.

**Cost.** A new message, `VoidNotices`. If every producer has pruned the marked block before a holder returns, no notice is written.
