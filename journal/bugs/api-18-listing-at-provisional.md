# api-18: a listing at /provisional omits final payments

**Found by** a model testing clients, with one gateway on the solo side of a partition. A statement behind a balancer exited 0 with wrong balances.

**Cause.** A page that reaches the head waited for the barrier of its path, which at `/provisional` a solo leader can give. The page then ended at that node's old final height.

**Fix.** A listing has only final payments, so it needs a quorum's barrier on both paths. `zanzibar_getConfigChanges` had the same mistake.

**Test.** `TestListingAtProvisionalNeedsAQuorumToReachTheHead`. **Cost:** without a quorum, `/provisional` lists only ranges that the node holds as final.
