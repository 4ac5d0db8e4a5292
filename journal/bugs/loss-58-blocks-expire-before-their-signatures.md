# loss-58: a block that expired before its finality signatures never stored them

**Found by** a failure of `TestExpiredHistoryIsServedFromTheStorage` under the race detector. It was never released.

**Symptom.** More blocks than the retention become final at once, or the peers are away for that long. The producer collected signatures only for retained blocks, so the others reached the object storage with one signature.
Their finality proof then needed a running quorum, for good.

**Fix.** With an object storage, a producer collects the signatures of every block that it still stores.

**Test.** `TestBlocksThatExpireBeforeTheirSignaturesStillGetThem`.

**Limit.** The deletion does not wait for them. A block that is read back first still needs a running quorum for its proof.
[loss-66](loss-66-replacement-loses-preconfirmation-proofs.md) removed that limit.
