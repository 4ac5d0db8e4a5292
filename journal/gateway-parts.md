# The parts of the gateway machine

## Problem

`gateway.Machine` grouped its fields in structs, but nearly every method had `Machine` as its receiver and could change any of
them. The probe handling queued payments again and reset the stream's fetcher, so no part could be read or tested alone.

## Decision

| Type | Job | Refers to |
| --- | --- | --- |
| `upstream` | Probes, leader selection, freshness proofs | `upstreamOwner`, an interface |
| `stream` | Source selection, gap filling | `upstream` |
| `tracker` | Each payment from its call to its outcome | `upstream`, `abandonedQueue` |
| `abandonedQueue` | The batches that a final block abandoned | `upstream`, `tracker` |
| `router` | Sending, routes, sender guesses | `upstream`, `tracker` |
| `admissionControl` | Refusals under overload | `upstream`, `routeTable` |

`go run ./cmd/simulate -seed 1 -count 300` printed the same 13,250,456 events, and the same other counts, before and after.
The effect on speed was not measured.

## Options that were not built

- **One package per part.** The router reads and writes fields of each `payment`, and the abandoned queue shares the tracker's
  counts. Most of `payment` would have become public. So the parts still read each other's fields, along the references above.

## One fetch driver

The first verdict was that one driver would change behavior or hold four policies. That mixed up the loop with the policy. `entrytree.Fetcher` now runs the
loop (wait, build, send, insert, count, pace), and `CatchUp.HandleBlock` the end of a download. Each user passes in one function that selects the next attempt,
and reacts to the outcome. Those differ for good reasons, and stay:

| User | Source | After a failure |
| --- | --- | --- |
| Gateway stream | A broker, then the followers, then the leader | Next source; each round doubles the timeout, three times at most, and changes the target |
| Broker repair | The broker that helped last | Next broker for that gap; the gap is dropped after two rounds |
| Log reader | The next broker that recently reported a missing tip | That tip waits for the broker's next view |
| Producer | Each peer that has the target, in parallel | The same peer again |

`go run ./cmd/simulate -seed 1 -count 300` printed the same counts before and after. The users lost few lines, since most of their code was policy.

## Two leader selections stay

They were compared clause by clause, and answer different questions. `gateway/leader.go` now holds both, under names that differ.

| Selection | Question | Input | State |
| --- | --- | --- | --- |
| `viewLeader`, formerly `selectedLeader` | Whose seals does the view show? | Only heartbeats of that leader | Stored and sticky, so that two solo producers do not alternate |
| `findRoutingLeader`, formerly `getLeader` | Where do payments and barrier probes go? | Any reachable producer's report | Recomputed on each use |

At a handover the old leader names its successor before the successor has sent a heartbeat. One selection would either send payments to
the old leader until that heartbeat, or select a view leader whose sealed position is unknown. This follows from reading; no merged version was run.

The producer's `rotation.GetLeader` returns the same pair as `findRoutingLeader`, but from promises and epochs, which a gateway never receives.
The two share only "the leader, or else a peer that hears it", and even that differs: a producer requires the peer's claim to be newer than the leader's silence.

The two `ObservePositions` share their logic in `chain.KnownPositions.Observe`. The producer's adds the detection of a lost vote.
