# client-2: a client that outlived a restore reported a lost payout as paid

**Found by:** A model testing the clients, which ran one journal before and after a restore with one `Client`.

**Cause.** The status cache took an answer from below the payment's block for that of a node that is behind, and kept `final`. A restored chain is below that block too.

**Fix.** Payouts bypass the cache, and check every paid payout on a [view](client-1-payouts-frozen-gateway.md), not only the newest, which someone may have sent again. When a gateway with a quorum contradicts the cache, `GetPaymentStatus` waits for a new final block and asks there. That also lowers `evictedHeight`, which blocked all status calls after a restore.

**What failed.** The first version confirmed only answers from below the block. A frozen gateway from before a restore then caused a false `ErrChainReplaced`. Comparing the block's time with the local clock was rejected, because a skewed clock would do the same.

**Test.** `TestClientThatOutlivesARestoreReportsTheLostPayout`, `TestRestoreIsFoundAlthoughTheNewestPayoutWasSentAgain`, `TestFrozenGatewayDoesNotPassForARestore`, `TestEvictedStatusesDoNotBlockCallsAfterARestore`.

**Cost.** A contradicted status takes about one block interval, or 10 s if no gateway advances. A repeated run makes one lookup for each paid payout.
