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
The machine keeps what combines them with the tree, the ledger and the pacer: the head, the actions at a deadline, and the owner's queries. It still has 108 methods, of which 57 are the owner's interface.
A type for the deadline was not built. Its state is in `watchdog` and `pacer` already, and what remains reads six other parts.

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

## Assertions

A producer checks its own state before a vote, an open, a commit, a finalization and a certificate, and a broker before an ack. Each check uses only local state.
Where a message could have made one fail, the input is now dropped: an ack whose prefix is not the entry's, a final position that names no seal, an extension that lacks the best tip, and an epoch that would wrap around.

Two fuzzers let nodes lie. Neither tripped an assertion, in 3,000 and 1,500 seeds. Three of the latter ended early, because the lies forked the final chain and the model of the archive holds only one. The one in the simulator found [three other ways to stop a node](crash-120-wrong-final-position.md).
`TestMutations` turns the assertions off for its other cases, which would otherwise all end in a panic and no longer test the simulator's checks.

## What is left for five producers

The genesis allows only three. With five, these are written in general form and have unit tests: the commit, the promises, the barrier, the lease, the validity of votes, the thresholds of a recovery, and the lower median of the clocks.
These are in general form but ran only with three: holders and denials, the end of `MayLackBatches`, attestations, the archive's copies and the status page's quorum.

| Left | Today |
| --- | --- |
| A recovery that ends with Q answers of proven peers | It needs all answers unless the disk is current, and all peers store its version. That is safe, but a wiped producer waits for a second one that is down. Statuses do not say whether a disk is proven, and `NeedsRecovery == false` does not mean that. |
| Dropping an answer when another shows a newer disk of its sender | Not done. With three it would keep a survivor from voting beside two flagged disks. With five it is needed for safety, also when all have answered. |
| A survivor beside more than f flagged disks | It votes (`isUnchallengedByAll`). The model's rule forbids that, so remove it or prove it for five. |
| A pre-vote, and a leader that hands over when it sees a greater promise | None. In `rotation/testdata/partition`, a member of the minority promises epoch 10 and cannot vote in the running epoch 7. |
| The choice among three or more solo tips | `compareSoloTips` is cyclic for the heights h, h + 1, h + 2, and a candidate does not wait for the solo tips of all its promisers. |
| The takeover order | It does not skip producers that were already down, and it compares fitness with one rival only. |
| Bounds that assume three | `getEarliestSealTime` needs every peer and adds all round trips. A gateway is overloaded only if all followers are. `maxFetchesPerStep` is 6. |
| Creating a chain | `chain.ProducerCount` bounds the genesis, the topology and the devnet, and sizes the fixtures. `FinalityQuorum`, `GetEpochOwner` and `Genesis.GetTurnOwner` in `chain` assume three, and only tests and fixtures call them. |
| Formats and verifiers | The history's finality slots, and the TypeScript and audit verifiers, were not reviewed. |
| Operations | The alert `ZanzibarProducerQuorumAtRisk`, and messages that say "both" or "two". |
| The simulator and `zanzibar check` | They keep their own arithmetic for three, and have no partition into three parts. |
