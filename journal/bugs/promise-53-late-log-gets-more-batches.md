# promise-53: a late log got more batches, and stayed late

**Found by** `five-two-lost` on saturated cores, which paused preconfirmations for up to 1.3 s after a heal, against its limit of 500 ms.

**Trace.** 22 nodes ran on four cores beside four or six simulator processes, at 200 payments/s. The producers kept their quorum in every long pause, and the brokers' steps took 100 to 800 ms.
A devnet runs its brokers at niceness 10 there, so each got about 6% of a core however much it had to do, which is about what it needs without a fault. `perf` samples of all five brokers in 1.5 s:

| State | All | Verifying entries | Verifying heartbeats | Answering reads |
| --- | --- | --- | --- | --- |
| Preconfirming, before the first fault | 440 | 34 | 30 | 64 |
| Preconfirming, during a cut | 448 | 42 | 35 | 33 |
| Late | 461 | 77 | 72 | 71 |

**Cause.** A heal delivers what the cut withheld, and that backlog opened the leader's breaker. The batch spacing follows the queueing delay of the log, which counted as 0 with an open breaker.
So the spacing fell from 25 ms to 1 ms just when the brokers were furthest behind, and every commit also caused a heartbeat. Their work doubled, and the state lasted until the load happened to dip.
The first guess, that the producers' search for another gateway kept the log late, was at most a part: the reads cost what they did before the first fault.

**Fix.**

- A log that answers within an interval, but is too late for preconfirmations, gets the greatest spacing. `TestBatchesAreSpacedOnlyForALateLog` counted 180 entries a second before, and allows 45.
  The first version also spaced large payments, which failed `TestLargePaymentsWaitOnlyForALateLog` with a distant log. They keep their own pace.
- A leader that hears no gateway sends the log one heartbeat for each seal and each 250 ms, not 40 a second (`TestHeartbeatsDoNotQueueOnTheLinksOfSilentGateways`).
- A follower reads through a slow spare gateway every 600 ms, not after each answer (`TestFollowerSearchesSlowGatewaysRarely`: 38 reads in 3 s before, 5 now).

**Result.** The longest pause, with other jobs on the same cores, whose load varied. So only neighbouring runs are comparable, and those only roughly.

| Simulator processes | Fixes | Before, ms | After, ms |
| --- | --- | --- | --- |
| 6 | The first two | 4,279, 7,628 | 3,067, 5,186, 2,035 |
| 4 | All three | 1,841, 439, 1,511, 1,211, 214 | 710, 595, 291, 365, 222 |

Brokers that get no more CPU time than their steady load needs still miss the limit: a returning producer's links and reads are then a backlog that nothing drains.

**Cost.** While the log is late, and in the first second of its outage, acceptance takes up to 25 ms longer.
