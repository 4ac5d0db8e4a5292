# loss-42: with a silent peer, offered blocks expire during the copy

**Found by** a model testing the fix of [loss-39](loss-39-silent-peer-stops-the-backfill.md), which was incomplete. It is open.

**Cause.** Each request for an expired block waits 2 s for the silent peer, in which more expire. A request for certificates may do so too.

**Fixed in part.** The copy starts above the blocks that expired during the inventory. With a retention of 60 on the peers, and one run for each figure but the two at 400 ms:

| Interval | Served blocks lost before | After |
| --- | --- | --- |
| 1 s | 13 of 58 | 2 of 58 |
| 400 ms | 45 of 53, 47 of 55 | 24 of 55, on one core |

**Left to try.** Ask only the peers that offered a block, for it and for its certificates.

**Tests.** `TestCopyStartsAboveTheBlocksThatExpiredDuringTheInventory` in `internal/storage/archive` failed without the partial fix. `TestCopyAsksNoSilentPeerForOfferedBlocks` is expected to fail. **Cost:** none.
