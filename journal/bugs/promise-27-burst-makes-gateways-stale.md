# promise-27: the burst of missing heights makes gateways stale

**Found by** a model testing the fix of [promise-11](promise-11-greatest-height.md), which caused it. A producer with 75 to 240 abandoned blocks rejoined a healthy quorum. Reads slowed in 7 of 7 runs, and in the 4 with CPU contention some got -32005, for up to 6 s. No answer was wrong.

Several rules assumed one block a second.

| Cause | Fix | Test |
| --- | --- | --- |
| The leader handed over every 4 blocks. Each time the gateways changed their source, which left a gap. | It keeps the lead until it has caught up. | `TestBurstOfHeightsLeavesGatewaysFresh` |
| Producers kept 4 final blocks, which were gone within milliseconds. A gateway with a gap then downloaded one block per round trip. | They also keep the blocks of the last 1.5 to 3 s, while their tree is under 256 MiB. | `TestGatewayFetchesAGapInABurstOfHeights` |
| The leader refused payments once its archive was 30 blocks behind, and counted as slow at 8. | Those recent blocks get their time first. | `TestBurstOfHeightsRefusesNoPayment` |
| Each seal waited for a commit, so 200 blocks took 6 s between producers 15 ms apart. | A leader with a recent ack does not wait, unless a configuration change is pending. It seals groups of 16, spread over what is left of 1.25 s after the greatest height's seal. | `TestSlowCommitsDoNotDelayTheGreatestHeight`, `TestRepeatedSealsAreSpreadOverTheRemainingTime` |
| A barrier probe was held until the newest seal was shown, which in a burst without those waits is never. | It waits only for the seals that existed when it arrived. | `TestBurstOfHeightsDelaysNoBarrier` |

Wrong guesses: with the first four fixes, reads on real processes still waited 430 to 750 ms, and some were refused. That was taken for a lack of CPU, and pacing the seals, then grouping them, changed little. Releasing the held probes did more.

**Measured** with 11 nodes on 4 cores of a busy machine, 200 to 215 missing blocks, and delays of 15 ms between producers and 10 ms to gateways. Before, 247 reads took over 100 ms. Now 11 to 19 do, in 3 runs, the slowest 460 ms, and none is refused.

**Cost.** A burst still costs each producer about 2 ms of CPU time per block, and preconfirmations can pause during it. Its uncommitted blocks appear at `/provisional`. One turn is longer.
