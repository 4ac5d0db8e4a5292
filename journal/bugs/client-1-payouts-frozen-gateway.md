# client-1: payouts were paid up to five times behind a balancer

**Found by:** A model testing the clients, with a proxy that answered half of the reads from an old window. `RunPayouts` returned nil.

**Cause.** A payment counted as dead if the final nonce had passed it and its status was `unknown` with a quorum. The two answers could come from different gateways, and the frozen one had never seen the payment.

**Fix.** `client.FinalView`. A run waits for a block that becomes final while it watches, because only progress tells a current gateway from a frozen one. It reads the nonce at that block's hash.
Every other read travels in one batch with a request for that block's header, and counts only if the hash matches. A negative status must also have a `finalHeight` of at least that block,
which holds even if a balancer splits batches. Chains are ordered by timestamp first, because a restore lowers the height.

`WaitForFinal` also leaves a frozen gateway.

**What failed.** Comparing heights alone is not enough: a gateway from before a restore is higher than the current chain. The first version starved behind a strict round-robin balancer, because each round
had an even number of calls and its one send always reached the solo side. A round now retries its sends, and the calls of a batch are shuffled. With a retention of a few blocks, the error for the view's pruned header passed for one about the payment.

**Test.** `TestPayoutsArePaidOnceBehindABalancer` (frozen, split batches, solo producer, from before a restore), `TestCallsLeaveAFrozenGateway`, `TestPayoutsOutlastTheRetentionOfTheirView`, and on real processes `TestClientsBehindABalancerInAPartition`.

**Cost.** A run starts 0.5 to 1.5 block intervals later, and each read is two calls. 10,000 payouts took 3.8 and 4.1 s, against 2.3 and 3.2 s, in alternating runs on 4 cores of a busy machine. A balancer that splits batches, in front of a gateway that answers with a quorum from before a restore, defeated both checks: see [client-31](client-31-split-batches.md).
