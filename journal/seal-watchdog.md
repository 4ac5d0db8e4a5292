# Promise 1 by construction

## Problem

Failures per million fresh seeds on successive commits were 4, 0, 6, 2, 1, 4 and 2. Most were late blocks, and most fixes added a case to `rotation/schedule.go`. There were three causes.

1. One time served both pacing, which needs a best guess, and the deadline, which needs a lower bound. It was assigned in 16 places and moved both ways.
2. A seal was shown through the embedded gateway, and the sealer guessed whether that had happened.
3. An `open` executed its whole parent in one step, and the simulator could not see that, because computation was free.

## The simulator first

The check of shown seals reset its time before testing it, so a gap of up to 1.55 s passed. Half of the seeds now charge the sealers the CPU time of 60,000 payments/s,
and half of the pauses are hidden from the clock. With those three changes, the old rotation failed the cadence check in **16 of 8,000** seeds.

## What counts as a proof

| Option | Verdict |
| --- | --- |
| The arrival of a seal or of a status | An upper bound. A slow link delivers the news of a dead leader. |
| A clock value that the peer echoes, less the age that it reports | The first design. The age is measured on the sealer's clock, and a suspended sealer understates it (seeds 37 and 2482 on the old code). |
| The same, but never later than the first news of that seal | Not built. A producer that starts during the suspension has no earlier news. |
| The last value received before the seal, plus the sealer's time from then to the seal | Not built. It survives one-way cuts, but is too recent if the *observer* was suspended. |
| **The last value received before the seal** | Causality alone. It is early by one transit and up to one status period. |

The first prototype had two costs.

- *A producer that is cut off got no proof, and sealed instead of yielding to the log.* The brokers' clocks now link the two sides, by the same rule twice. The broker's age of a
  heartbeat would not do, as a gateway may have withheld it. A clock value in `LogRead` would not either, as nothing signs it.
- *Links of 200 ms caused solo epochs.* No sound rule can avoid that with a timeout under 1 s plus the round trip. The timeout now grows with the transit of the last proof, to at most 1.45 s.

A producer also passes on its proof, translated to each peer's clock, which covers one cut link with the log down. `TestProofsReachAFollowerByEveryRoute` has one case per route.

## Other decisions

| Question | Options | Choice |
| --- | --- | --- |
| When is a header published? | When the gateways may show it; at once | At once. Otherwise a proof needs a second phase that says "and it has been shown". A leader holds barrier probes for the few milliseconds until the block can be fetched. |
| Does a repeated height count? | Never; always; not a peer's seal of a height that this producer published | The last. "Never" seals a burst as long as the lost chain. Not counting its own repeats would put two seals on a prefix, which parent rule 2 could prefer to batches that the producer holds. The pacer covers that case. |
| What does a follower do at its deadline? | Go solo; seal and stay a follower | It stays a follower beside a live leader, while it copies, and while it executes. It then takes no payments into a chain that will lose. |
| On what, if its head is not executed? | The whole head; the applied entry; the applied seal | The applied seal. A prefix of a block would still have to be hashed, at 3 µs a payment. |
| What is a pause? | A gap of 1 s between steps; of 250 ms | 250 ms. A follower that is paused across a seal has only an old proof, and would seal needlessly. |

## What can break promise 1

| | Before | After | What remains |
| --- | --- | --- | --- |
| Timers | 37 | 5 | The least and the greatest timeout, the stagger, the least pause, and the wait of a new chain |
| Flags | 21 | 3 | Those that define "up": a marked empty disk, a new chain, a graceful stop |
| Special cases | 59 | 7 | The five paths of `sealAtDeadline`, the seal below the embedded gateway's final height, and the restart after a pause |

The counts before are of everything that could affect a seal, since any of it could make one late. The pacer, the detector and the elections still have timers, but those now only make blocks uneven.
Two bounds on work also matter: 16,384 payments per part of a step, and as many waiting to be hashed. `schedule.go` had 296 lines, 14 fields and 5 flags. The pacer has about 100 lines and no flag.

## Failures on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| A survivor sealed a block 650 ms early with the log frozen | It got the last seal from a gateway, with no proof | Signed heartbeats carry the proof on the producers' clocks too |
| A restarted producer sealed late | Adopting the tail of its own disk looked like news of a seal | The pacer starts at the restored head |
| 4 of 3,000 seeds served no block for 1.5 s | A follower published a header, and the suspended leader went on with that height | A leader seals once a follower has. The follower keeps its seal as its head until the leader writes again |
| Seed 4116, the same | A takeover's late seal waited 200 ms more to be shown | The 200 ms count from when it was due |
| The same behind a 600 ms link | The log delivered the proof of a seal whose block died with its leader | A heartbeat has no proof until the gateways can serve the block |
| One solo epoch at 30% loss | Four lost fetches in a row, at 250 ms each, held up a commit | A small gap is requested again after 80 ms |
| Preconfirmations took over 380 ms after a handover to a producer that cannot receive | The others waited their turn behind it | It has no place in the order |
| Payments at a producer that is not heard timed out | Only new arrivals were delegated, not those in its queue | The queue is delegated |

The old check timed whole blocks in the gateways' views. It stays at 1.5 s in every scripted scenario and under faults of the log. Under random faults of producers the 1.5 s now
apply to published headers, and the views get 3 s. With 1.5 s for views too, 0 of 15,545 fresh seeds failed, but seed 15 did: 1.514 s. A sealer can always stop between its header and
the gateways' fetch, so that check could never be made to hold by construction.

Two faults were the simulator's. A client of a crashed node reused the nonce of a payment that was still in transit; it now sends the same bytes again. The bound on a call counted time that the node's clock had not seen.

## Results

| Source | Seeds | Cadence failures | Worst gap between seals |
| --- | --- | --- | --- |
| The old rotation | 1 to 8,000 | 16 | 1.55 s |
| The watchdog, before the last tests and the check of statuses | 100,000 to 115,544 | 0 | 1.383 s |
| 876680e | 200,000 to 202,999, and 1,000,001 to 1,040,000 | 0 | 1.389 s |
| The same with no seal ever due and no solo timeout, and the CPU load in every seed | 1 to 6,000, and 10,000 to 39,999 | 0 in written or shown seals; 1 in served blocks (14918) | 1.452 s |

The last row is the test of the argument: only the watchdog seals there. In seed 14918 a leader that never seals stayed the gateways' source. Eight seeds of the third row failed the check of `unknown` statuses.

On real processes at 3,000 payments/s, the ten scenarios that lose the leader, two producers or their links pass. The worst gap was 1.172 s after a lost leader, and 1.007 s after two lost producers.

Two producers that return after 20 s at 60,000 payments/s, with 100,000 wallets and 4 gateways, on one machine of 32 cores at a load average of 70 to 90. There was one run of each, so only the counts of solo epochs are comparable.

| | Solo epochs of the two | Final again after | Worst gap |
| --- | --- | --- | --- |
| Before | 1 and 2 | 10.9 s | 1.173 s |
| After | 0 and 0 | 4.0 s | 1.041 s |
