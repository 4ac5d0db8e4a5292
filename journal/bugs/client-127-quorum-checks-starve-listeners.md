# client-127: with 500 listeners at a light gateway, some got no deposit

**Found by** a model testing the fix of client-122, which caused it. **Fixed.**

**Cause.** Each poll made its own check of the quorum, without a queue, and those beyond 64 failed. Its key had no cursor, so it also waited for all producers.

**Fix.** Concurrent polls share one check, with a real key. The confirmations share that limit, so a node now repeats one for 5 s instead of 1 s.

**Test.** `TestConcurrentPollsOfALightGatewayShareOneQuorumCheck` failed before. In the finder's script, none of 500 listeners misses or repeats a deposit.

**Not examined.** `filters.slots` outlasts a recovery, so a cursor may then be ahead of the recovered chain.
