# A starved gateway fails its readiness check

**Problem.** A gateway that runs for a fifth of every 100 ms stays fresh, because its pauses are shorter than the freshness bound. It passed `/readyz`, and its clients had a p50 of 135 ms.

| Option | Why not, or why |
| --- | --- |
| Fail above a latency of payments or probes | A slow leader or a general overload would fail every gateway, and a balancer would have none left. |
| Fail above a lag while using little CPU time | That excludes an overload, but not a busy host that runs all gateways, such as a test machine. |
| Read the cgroup's throttling counters | They miss steal time and a noisy neighbour. |
| Let the producers compare the gateways | It needs a new field in their messages. |
| **Compare the lag of timers with the other gateways** | Their status reports already carry their readiness, and are fetched only while the own lag is high. |

All but the last were rejected without being built. A gateway fails only while half of all gateways are ready, [preconfirm](bugs/ops-44-last-preconfirming-gateway-fails-readiness.md) and have an eighth of its lag, so at most half can fail, which a property test checks.
Without `status_endpoints`, or if it cannot reach them, a gateway never fails this way.

The sampling period is random, because a fixed one locks on to the period of the quota, and then measures no lag. The median of 33 samples ignores a single pause of any length.
The verdict is held for 5 s, because a gateway under a quota recovers as soon as it loses its clients.

**Result.** In the scenario `gateway-starved`, on four busy cores, the check failed 1.9 s after the throttling began, and passed 5.8 s after it ended. The sampling costs 20 wake-ups a second.
