# One type for quorums, and the rotation in parts

**Problem.** No place said what a quorum is. About 20 calls of `findPeer` meant either "some peer" or "a quorum", a literal 2 meant two different thresholds, and 24 arrays had three elements.
With the constant at 5 the node compiled and passed 200 seeds, although entries committed on two disks. `rotation.Machine` had 144 methods that all saw every field, and its own tests covered 30%.

## The membership

`membership.Configuration` is a bit set of producer indexes. It names three thresholds: a quorum (Q), the members that meet every quorum (N − Q + 1), and the tolerated failures (N − Q).
The first two are equal for odd N. They have separate names because the argument at each call needs one of them.

| Option | Why not |
| --- | --- |
| A count | A later change of members leaves gaps in the indexes. |
| A slice or a map, as in etcd's raft | A leader evaluates the commit rule for every ack. The bit set needs no allocation, compares with `==`, and is its own identifier. |
| A slice of N elements for each per-member value | Statuses and freshness snapshots are copied by value and compared. Arrays of 16 keep that, and loops visit only the members. |

A wrong guess: the first version computed N − Q + 1 literally, which is 0 for the zero value. A gateway's empty freshness snapshot would have held enough denials. The zero value now has no quorum of either kind.

## The parts

`acceptor`, `recovery`, `election`, `leadership`, `finality`, `forkchoice`, `tracker`, `catchup`, `wallclock` and `timing` are packages, because a file is no boundary. None imports the machine.
That left 108 methods, and later features brought them to 124. The [second split](#the-second-split) leaves 75.

The condition for voting had 17 terms, and its last raised the disk version. It is now three named clauses without an effect, and the version is taken in a statement of its own.
`SoloTimeout` became `PromiseTimeout`, `StepDownGrace`, `LeaseGrace`, `HandoverTimeout` and `YieldDuration`. Two of its six uses were the same wait, seen from both sides of a handover.

**Behaviour.** `simulate` prints a digest of the time and order of all events. It was equal before and after the split (800 seeds, and 300 for `finality`), and before and after the same change in the gateways and brokers (400 seeds).
One rule is new, and changed no event in those seeds: a vote counts only while no newer disk of its sender is known.

**Cost.** CPU seconds of 40 seeds on one worker of a busy machine, three runs each, side by side:

| Step | Before | After |
| --- | --- | --- |
| The split | 10.0, 10.0, 9.3 | 10.1, 9.9, 9.3 |
| Gateways and brokers | 9.8, 9.7, 9.0 | 10.2, 10.1, 9.3 |

A gateway's freshness snapshot grew by about 300 bytes, and building it takes 3% of a simulation. The effect on real processes was not measured.

## The second split

Each new type took fields of the machine with it. None holds the machine: what it needs of another part is an argument, such as `ranking.Sample`, or the tracker.

| Type | State that it owns |
| --- | --- |
| `forkchoice.Head` | The tip, its last seal, and the solo tips |
| `sealtimer.Timer` | The pacer, the watchdog, the contested block, and the deadline of the last seal |
| `ranking.Ranker` | Fitness, replication lag, relayed probes, resignation and priority. It also chooses the successor, which `election` did through a callback. |
| `startup.Wait` | The wait for the peers, and the time of the last step |
| `loggate.Gate` | The verdict counts, and the last yield |

Of the 49 methods that went, 15 only forwarded a call or moved to the tracker. The owner now calls those parts itself, and the parts on which safety rests through the interfaces in `parts.go`.
The first split had rejected a type for the deadline, because its actions read six parts. That is still so, and they stay in the machine. The timing under them needs only a height, the peers and one predicate.
A type around `Commits`, `Barrier` and `Lease` was not built: it would read the acceptor, the election and the finality, and so be a second machine.

**Behaviour.** `simulate -trace -messages-until 1h` prints every message. Its SHA-256 was equal before and after for each of 304 seeds: 120 ordinary, 60 of five producers, and 124 from the other ranges.
The 52 with light gateways differed at first, also between two runs of one program: the trace printed the addresses in `wire.Excerpts`. They were compared with those masked.

## Assertions

A producer checks its own state before a vote, an open, a commit, a finalization and a certificate, and a broker before an ack. Each check uses only local state.
Where a message could have made one fail, the input is now dropped: an ack whose prefix is not the entry's, a final position that names no seal, an extension that lacks the best tip, and an epoch that would wrap around.

Two fuzzers let nodes lie. Neither tripped an assertion, in 3,000 and 1,500 seeds. Three of the latter ended early, because the lies forked the final chain and the model of the archive holds only one. The one in the simulator found [three other ways to stop a node](bugs/crash-40-wrong-final-position.md).
`TestMutations` turns the assertions off for its other cases, which would otherwise all end in a panic and no longer test the simulator's checks.

## Five producers in the simulator

Seeds from 4,000,000,000 on have five. Its checks compute their quorum themselves, so that a mistake in `membership` cannot hide.
The faults add two losses at once (often the leader and its successor), two lost disks, partitions into two and three parts with or without the log, and a disk that is lost and then reaches only the two producers that lack its entries.

**Three must not change.** Each step kept the digests of 400 ordinary seeds, 4 with changes, 2 with an activation and 6 with a recovery. The rules marked "f > 1" would change events or behaviour of three, so they apply only if `ToleratesSeveralFailures`.

| Rule | How | Applies |
| --- | --- | --- |
| A recovery ends on Q proven answers | A peer is proven once its status carries a vote of this incarnation. The answers must suffice twice: to take a disk version, and again among the peers that have stored it. | Always. With three it implies the old rule. |
| An answer of a disk that was replaced since is dropped | The token of that peer is replaced, so that it answers again. | f > 1 |
| A rebooted survivor beside more than f flagged disks does not vote | `isVerifiable` | f > 1. One of three still votes. |
| Pre-vote | A producer proposes only while a quorum in reach reports no leader. | f > 1 |
| A follower with a greater promise is unlocked | A live leader hands over to itself. | f > 1 |
| A candidate waits for the solo tips of its promisers | For at most `CopyTimeout` from the proposal, and not in a handover. | f > 1 |
| The takeover order counts only responsive voters | It compares fitness with each. | f > 1 |
| The choice among solo tips | Drop each tip that is behind another, then take the lowest producer. | Always. It differs from the old comparison only where that was cyclic, which takes three tips, and their order of arrival decided. |
| A minority has one solo leader | A producer whose first seal is late defers to a solo leader that it hears. | Always. Of three, such a producer has heard nobody. |

Options that were rejected:

| Option | Why not |
| --- | --- |
| `Voter` means proven | It is set before the recovery's write, while `Accepted` is still that of the old disk. |
| A field "proven" in the status | It would also count a peer that matches its note and has not voted yet. But Q such peers elect a leader and vote, so the format need not change. |
| Dropping each answer whose sender's version is below the known one | A wiped disk has version 0 until it has enough answers. Two of them that need all answers would wait for each other. |
| Dropping only an answer that has arrived | The first version did that. The answer of the earlier disk may still be in transit. |

**What failed.** With the old rules, 4 of the first 400 seeds (4000000018, 4000000267, 4000000270, 4000000391) opened more than 12 epochs in 50 ms. In the two that were traced, two producers of a minority yielded to each other's solo chain,
and each reopened at once on the other's tip, because its first seal was late and it had heard no quorum. None of the 400 showed a loss of safety.

**Results.** 25,468 seeds without changes and 169 with changes ran with the new rules, and none failed. The worst seal gap was 1.416 s.

| First seed | Seeds | Code |
| --- | --- | --- |
| 4,000,000,000 | 2,000 | Before answers in transit were dropped |
| 4,000,010,000; 4,000,100,000; 5,000,000,000 | 7,458; 6,099; 16 | The final rules |
| 4,001,000,000; 4,002,000,000; 5,000,001,000 | 6,634; 3,277; 153 | The same, and half of the seeds without voids lose two producers at different times |

Five producers should pass 200,000 fresh seeds before they are offered, so most of that run is left.

A commit quorum of two fails within the first 200 ms of a seed, and a recovery on two answers failed 17 of 600 seeds. Both are in `TestMutations`.
`rotation/counterexample_test.go` has five traces of the model checker: one ack, two answers, the ack of a lost disk, an unproven answer, and the answer of a replaced disk. `TestSignaturesOfAQuorumCertifyOnlyAFinalSeal` covers the two about signatures.
Each failed with its rule removed. `TestAckOfAnEntryThatOnlyALaterEpochCommitsIsNotCertified` already covered the eighth.
When the leader and its successor are killed, paused, cut off or wiped in the middle of a block, preconfirmations are back after 161 ms of virtual time.

The work on real processes is in [five-producers.md](five-producers.md).
