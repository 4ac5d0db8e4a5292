# promise-33: `eth_blockNumber` goes back between gateways in a burst of heights

**Found by** a model testing the fix of [promise-27](promise-27-burst-makes-gateways-stale.md), once, and repeated by another. The burst itself came with the fix of promise-11.

**Symptom.** A producer with about 75 abandoned blocks rejoined. One gateway answered 38, and a later call to another got 22, in 3 of 4 runs.

**Cause.** A read at `latest` skips its barrier until one interval after the last seal. In a burst the next seal comes at once.

**Fixed in part.** While a seal is due at once, a heartbeat gives the age of the last one as at least an interval, so gateways use a barrier. A first version missed the first new height, which follows the other chain's seal of the height before it.

**Still open.** No heartbeat announces the first group of seals, so a gateway that has not heard of it yet answers with an older height. The leader would have to announce a burst 250 ms ahead, out of the 1.5 s in which the new height is due. That was not tried.
With the partial fix, 1 of 3 runs of the finder's script still gave 22 and then 19, within the first group.

**Test.** `TestGatewayExpectsEachSealOfABurst` in the simulator. Its check of the later groups failed without the fix, and that of the first is expected to fail.

**Cost.** Reads at `latest` wait for a probe throughout a burst.
