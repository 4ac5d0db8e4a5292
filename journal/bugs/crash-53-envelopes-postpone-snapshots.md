# crash-53: envelopes postponed snapshots, and disks outgrew their bounds

**Found by** a model testing disks.

**Symptom.** After 7 million transfers in envelopes of 256 calls, a producer with a retention of 10 blocks had 382 MB of blocks and no snapshot. A gateway had 442 MB, where the manual allows 240.

**Cause.** The replay cost counted payments. Large memos had the same effect.

**Fix.** A batch of large payments costs its transfers, or its bytes if that is more. Counting bytes alone was tried first: a call takes 53 bytes, so it would count as 0.4 payments. A batch of small payments is not read.
A gateway also saves a snapshot once its blocks take 1.5 snapshots, and starts a new block file then, because only whole files are deleted.

A producer without room for a third snapshot could not prune. It now verifies the newest, and gives up the older one and its blocks. A pending snapshot gives up its space after 20 s of a stalled writer on a full disk.

**Tests.** `TestReplayCostCountsEachTransferAndLargeMemos`, `TestGatewayDeletesItsBlocksOnceTheyOutgrowTheSnapshot`, `TestRetentionFreesADiskWithoutRoomForAThirdSnapshot`.

**Cost.** The archive's writer decodes the effects of large payments once more. A gateway with a small ledger and `store_state` saves snapshots more often.
