# loss-11: a corrupt last record passes as a torn write

**Found by** a model testing producers: one flipped bit in the last record dropped an acknowledged batch, and the producer voted without it.

**Cause.** The entry store cannot tell that record from a write that never completed, so this is a rollback by one record.

**Fix.** That of [loss-10](loss-10-unwitnessed-rollback.md). The vote note has the acknowledged tip, so the disk does not match it. After a power loss there is no note. Either way the producer needs both peers.

**Test.** `TestLostLastRecordDoesNotVote`. **Cost:** see loss-10.
