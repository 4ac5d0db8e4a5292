# promise-33: `eth_blockNumber` went back between gateways in a burst of heights

**Found by** a model testing the fix of [promise-27](promise-27-burst-makes-gateways-stale.md), once, and repeated by another. The burst itself came with the fix of promise-11.

**Symptom.** A producer with about 75 abandoned blocks rejoined. One gateway answered 38, and a later call to another got 22, in 3 of 4 runs.

**Cause.** A read at `latest` skipped its barrier until one interval after the last seal. In a burst the next seal comes at once.
The simulator showed the same after a takeover, whose contested block is sealed up to 300 ms early.

**Fix.** A heartbeat's seal age now tells the earliest time at which any producer can seal (`rotation/sealtimer/earliest.go`). While a peer does not follow the leader, that is now, because the peer may hold a longer chain.
Shortly before a seal is due, it is the earliest time of a takeover. No seal waits for this, and no message has changed.

**Failed fix.** The first one announced a burst once it had begun, which no gateway hears before the first group of seals. The finder's script still gave 22 and then 19.

**Rejected.** A barrier for every read at `latest` is simpler, but limits a client that reads serially to 300 reads a second on a healthy cluster.

**Tests.** `TestGatewayExpectsEachSealOfABurst` and `TestGatewayExpectsTheEarlySealOfATakeover` in the simulator, which both failed without the fix. `TestMostReadsOfAHealthyClusterNeedNoBarrier` bounds the cost.
With one gateway 50 ms away and 40 abandoned blocks, the finder's script showed the bug in 3 of 3 runs before the fix, and in none of 3 after it.

**Cost.** While a producer is down or cut off, every read at `latest` waits for a probe, as a `pending` read does: the median was 5 ms, against 2 to 3 ms with all three up. It is about 250 ms if the other two are 100 ms apart each way, which also caused [promise-39](promise-39-handover-during-a-barrier.md). On links with a round trip of about 100 ms or more, so do those of the last 400 ms or more of each block.
