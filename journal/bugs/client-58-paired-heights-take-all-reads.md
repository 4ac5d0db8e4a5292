# client-58: one connection's heights took all of `max_waiting_reads`

**Found by** a model testing the fix of [client-55](client-55-stop-cancels-the-height.md), which caused it. Another client had 105 of 144 reads refused, and its ethers threw for payments that executed.

**Cause.** The heights beside sends were charged to that budget without a share.

**Fix.** They have a counter of their own, which only a stop reads.

**Test.** `TestReadsBesidePaymentsTakeNoRoomFromOtherReads` in `internal/api/jsonrpc` failed without the fix. The finder's script passes. **Cost:** none.
