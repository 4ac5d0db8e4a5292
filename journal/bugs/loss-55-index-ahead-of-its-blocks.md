# loss-55: a replaced producer was ready before the expired blocks were uploaded

**Found by** a model reading the code, and by `TestProducersShareAFaultyStorage`. It was never released.

**Symptom.** After an outage of the storage, the index of the expired blocks moves there in seconds, while the blocks can take hours. A replaced producer finds that index, copies no expired block and is ready.
Replacing the others in turn, as the manual allows, loses those blocks. Meanwhile the new producer also called a block "pruned" that a peer had yet to upload, in 12 of 90 seeds.

**Fix.** The index of a block moves only after the block has been read back. An absent object means "pruned" only if an index covers the block, or every peer has shown that it lacks it.

**Tests.** `TestReplacedProducerIsNotReadyBeforeTheExpiredBlocksAreUploaded`, `TestProducersShareAFaultyStorage`.

**Limit.** The storage has no conditional write. If two producers add different certificates to one object at the same time, one addition can be lost. That needs a certificate which the scrub has not copied between them during the whole retention, and the payment keeps its finality proof.
That premise was wrong, and [loss-66](loss-66-replacement-loses-preconfirmation-proofs.md) removed the limit.
