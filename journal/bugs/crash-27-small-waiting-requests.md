# crash-27: small waiting requests and long errors count against no budget

**Found by** a model testing limits. Batches below 16 KiB, each with one parked payment and one error of 94 KB, took a gateway past 6 GiB.

**Cause.** A message of at most 16 KiB and 32 calls was assumed to be short-lived, but it holds its text and its finished results until its last call ends. An error could quote a whole parameter, at six bytes for each `<`.

**Fix.** Every batch, and every message above 1 KiB, is charged until its last call has finished. Small ones have a budget of their own, or large requests behind one load balancer could get every wallet's batch refused. Past it, each call that could wait gets -32005 with its own id. An error object is truncated to the 1,280 bytes that a call of a batch is charged for.

**Tests.** `TestSmallWaitingRequestsCountAgainstABudget`, `TestLongErrorMessageIsTruncated`. `TestLargeRequestsLeaveRoomForSmallBatches` guards the separation.

**Cost.** Six atomic additions per small batch. Large and small requests together may hold twice `max_buffered_request_bytes`.
