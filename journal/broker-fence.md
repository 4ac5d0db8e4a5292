# The brokers' fence and their list of changes

**Problem.** `zanzibar recover` states that every preconfirmation is kept. That holds only if the producers that it takes for lost issue no more of them. A preconfirmation
needs a majority of the brokers, so the command stores a generation on them, below which they ack nothing. A broker can then lose its disk, and the fence with it.

| Option | Result |
| --- | --- |
| A file beside the store, or the configuration | A replaced machine has neither. The state record is at least lost together with the entries, which the broker notices. |
| Raise the fence from the entries of a new generation | One stolen key could then stop the log for good, with a generation far in the future. |
| Copy the greatest fence from the peers, with the old rule for a start | A wiped broker that reaches only the two brokers that missed the fence forms a majority with them. |
| The same, and a broker without its disk needs three informed peers, or all four | Chosen. Any three of the other four include one of the other fenced two. |

The flag that the fence is unknown is itself stored, because a repair fills the disk before the third answer may come. A peer with that flag does not count, or two wipes would undo the fence.
A new chain's brokers are initialized like its producers, so three of five still suffice at the first start.

**Cost.** This reverses a part of [crash-19](bugs/crash-19-three-brokers-after-restart.md): with one disk lost and two brokers down, preconfirmations wait for a fourth broker.
That is three faulty brokers of five. In containers, whose brokers start on empty volumes, the first start needs all of them.

A model that reviewed this found no safe way around that cost. A wiped broker that hears two intact, unfenced peers has the same inputs whether or not the two silent ones hold a fence,
so it cannot tell that the chain has had no recovery. Producers and gateways cannot refuse in its place, because those that are cut off with it have not heard of the fence either.
On real processes, preconfirmations went on after a full restart with three brokers, after a wipe with one broker down, and after two wipes at once. They paused only after a wipe with two down.

The value of the fence is explained in [crash-37](bugs/crash-37-late-fence-passes-the-plan.md).

**Limit.** A disk that is silently rolled back to before its fence looks intact. It takes the fence from the first peer that has it, but can ack meanwhile beside the two brokers that missed it.
Requiring three peers at every start would bring back all of crash-19. The revocation of the lost producers' TLS keys covers that case.

**The list of changes.** The brokers used to drop a lost key change when two producers attested a later list, with up to 8 further keys each (`linkauth/lost_change.go`, 128 lines).
The command now installs the list together with its generation. A broker copies the list of a later generation from any peer, and ignores lists and attestations of earlier ones.
So a broker that the operator could not reach needs no step of its own, and cannot spread a lost change. No attestation can set the generation.

**Tests.** `broker/fence_test.go`, `linkauth/generation_test.go`, and in the simulator `TestFencedGenerationGetsNoPreconfirmationAlsoAfterAWipe` and `TestBrokersDropAKeyChangeThatTheChainLacks`.
Every simulated ack is also checked against the fence on its broker's disk.
1,600 seeds of the loss of two producers gave no violation, before the planner's fix of security-26. In 1,465 the plan lost nothing and the chain went on; the others had lost, with the brokers, what no surviving disk held.
