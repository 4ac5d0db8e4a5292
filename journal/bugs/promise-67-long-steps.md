# promise-67: a slow step postponed the seal deadline, and some steps had no bound

**Found by** a model that reviewed the code for congestion. It was only read. The tests below reproduce it; it was not shown on real processes.

**Cause.** Any 250 ms between the starts of two steps counted as a pause, also the sealer's own work, and restarted the whole 1.35 s. A producer that copies or
executes a chain has no earlier solo seal, so blocks could be about 3 s apart. Several kinds of step grew with a backlog, and so could cause that "pause".

## The parts

CPU times are of one Xeon thread on a busy machine, in a unit test with entries without payments.

| Part | Gain | Cost | Test |
| --- | --- | --- | --- |
| The process reports each step's duration, which is no pause. A goroutine that ticks every 50 ms tells a pause within a step from a slow step. | After a step of 300 ms, the deadline is 1.35 s after the last seal, not 2.65 s. | One clock reading and two atomic loads per step. | `TestSlowStepDoesNotMoveTheDeadline`, `TestOnlyAStepWithTicksHasARunDuration` |
| A pause moves the deadline to 100 ms after its end. Only statuses that report a newer seal, or that are still queued, move it further, up to the old bound. | In the same case with a real pause, 1.40 s. | A producer that hears no peer within 100 ms seals an empty solo block. | `TestPauseMovesTheDeadlineOnlyAsFarAsPeersReportSeals`, `TestPauseAddsLittleToTheDeadline`, `TestFollowerSealsNothingAfterAPauseOfItsOwn` |
| An overdue step takes no payments from its mailbox and connects no backlog. A deadline seal executes no batch. | Up to two batches and their hashing. Not measured. | Those payments go to the next block. | None of its own |
| A step connects at most 4,096 orphans. | 200,000 orphans took 402 ms of CPU time, now in 49 steps of about 8 ms. | A producer is not prepared to lead until all are connected. | `TestBacklogIsConnectedExecutedAndFinalizedInBoundedSteps` |
| A step executes, and finalizes, at most about 4,096 entries. It builds only that part of the path. The tail is copied only when half of it is final, and the unresolved batches of one chain are cut by a binary search. | A catch-up no longer searches its whole lag in each step. Not measured. | The tail keeps up to as many final entries as it has others. | The same |
| The removal of an abandoned chain waits for the next seal or proof if it might end after the deadline. | 200,000 entries take 221 ms, which now follow a seal and never precede it. | That producer finalizes up to an interval later. | `TestLongAbandonedChainIsRemovedAfterTheDeadlineSeal` |
| A follower writes its empty deadline blocks without moving its ledger. | No revert of the open block, which made a step of 62 ms in the simulator. The catch-up keeps its progress. | A second way to write a seal. A block that records a configuration change is still reverted. | `TestDeadlineSealOnAPrefixRevertsLittle` |

On real processes at 2,000 payments/s, 12 pauses of 0.3 to 5 s caused no seal at a deadline and no void. The worst block gap was 1.013 s, and 1.005 s with df36867a.
Both opened a solo epoch after each of the 8 pauses below 1 s, through the election.

## The disk goroutine still runs steps

A build in which it calls `Notify` in place of `Poll`, on producers and brokers, ran alternately with the unchanged one: 10 s at 3,000 payments/s, 3 gateways, on four cores that other work saturated.

| | p50, ms | p99, ms |
| --- | --- | --- |
| `Poll` | 24, 32, 15 | 81, 124, 57 |
| `Notify` | 17, 25, 30 | 88, 184, 94 |

That shows no gain, so nothing was changed. The noise is large, and a high rate on idle cores was not measured.

## What failed

- **One round trip after a pause, and nothing else.** A proof is a reading of the own clock from before a seal. A paused producer sent no readings, so its first useful proof comes with the
  next seal, up to 1 s later. Every pause would have ended in a solo block. Hence the reported ages, which are estimates and are therefore capped by the old bound.
- **The short deadline after a long pause too.** In `TestSurvivorWaitsForALogThatIsDelivering` the survivor then sealed 250 ms after it resumed, on a prefix and with a void mark, while the log was delivering.
  16 of 64 seeds failed. After a pause of over an interval, a follower that is catching up now has as long as after a start.
- **Turning the ledger back shortly before the deadline,** to spread the revert over steps. It spun, and it stalled for good on a block whose gas overstated its work: 9 of 200 seeds failed.
- **The deadline before all input** was rejected without a trial. The peers' mailbox holds the proof that makes the seal needless, and entries that it would void.

## Still without a bound of their own

- The removal of an abandoned chain is scheduled, and not divided. Beyond about a million entries it exceeds the deadline by itself.
- A step takes the peers' whole mailbox of 16 MiB, at about 2 µs for each entry.
- After a start on an archive that lacks a block, the stored entries after it are connected in one step, because the producer may vote from then on.
