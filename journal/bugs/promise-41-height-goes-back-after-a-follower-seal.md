# promise-41: `latest` went back between gateways after a follower's brief cut

**Found by** a model that checked a record against the promises. It is a cause that the fix of [promise-33](promise-33-height-goes-back-in-a-burst.md) missed.

**Symptom.** A follower's outbound traffic was withheld for about 1 s, across one seal. After the heal, one gateway answered 22, and a later call to another got 21.

**Cause.** The follower got an old proof of that seal, so its watchdog expired before the next seal was due. It sealed, and the leader then sealed that height about 600 ms early.
The leader had announced no seal before the due time, so gateways skipped the barrier.

**Fix.** `getEarliestSealTime` now covers each path to a seal before the due time. No seal has moved, and no message has changed.

| Path | Announced time |
| --- | --- |
| A peer's watchdog expires, and the leader follows (new) | `ProvenClock` in the peer's status plus 1.35 s, or now if it has none. That clock reading precedes the peer's proof, and a deadline never decreases. |
| The leader's own watchdog expires (new) | Its deadline |
| The open height is published or contested already (new) | Now, by the same function that makes the leader seal |
| Another chain is ahead, or has sealed the head's height earlier | Now, or one interval after that seal |
| A peer does not follow this leader, so it may seal or hold a longer chain | Now |
| A successor seals a contested block | The earliest time of a takeover |

**Tests.** `TestGatewayExpectsTheSealOfAnExpiredWatchdog` in the simulator failed without the fix. Of 200 simulated runs with four random cuts each, 57 had an unannounced seal before the fix, and none after it.
On busy cores, the finder's script went back in 1 of 8 rounds before the fix, and in none of 8 after it.

**Cost.** Reads at `latest` wait for a probe from the time at which a watchdog may expire. On a healthy simulated cluster, as many reads need a barrier as before, at each of six delays from 0 to 100 ms between the producers.
