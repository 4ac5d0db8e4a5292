# loss-42: with a silent peer, offered blocks expired during the copy

**Found by** a model testing the fix of [loss-39](loss-39-silent-peer-stops-the-backfill.md), which was incomplete.

**Cause.** Each request for an expired block waited 2 s for the silent peer, in which more expired. So could a request for certificates.

**Fix.** The copy of offered blocks asks no peer that has sent no inventory, for a block or for its certificates. Certificates that only that peer may have are marked as missing, and copied when it returns.
The first fix only started the copy above the blocks that expired during the inventory. With a retention of 60 on the peers and an interval of 400 ms, on real processes:

| Build | Blocks not copied, of those served when the producer was ready |
| --- | --- |
| Before | 45 of 53, 47 of 55 |
| First fix | 24 of 55, on one core |
| Both | 4 of 55, in a run with each peer silent |

Those four expired during the inventory's wait of 2 s, as they would have if the producer had started 2 s later.

**Tests.** `TestCopyStartsAboveTheBlocksThatExpiredDuringTheInventory` and `TestCopyAsksNoSilentPeerForOfferedBlocks` in `internal/storage/archive`. **Cost:** none.
