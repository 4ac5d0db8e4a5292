# test-7: tests that failed now and then

**Found by** a model that read the journal and the tests.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestSeedReproducesRun` | It compared results with `==`, and a result points to its violation. So any violation looked like two different runs. It had failed on seed 15, during the work in which [that seed violated the check of views](../seal-watchdog.md). That build was not kept, so the link is inferred. | It compares by value. |
| `TestProducerReturnsBeforeItsTurn` | A producer that got the lead within 60 ms of its start had no log gateway yet. Its appends went nowhere, and were resent only after the stall timeout. The p99 was then 40 to 99 ms in 102 of 120 such runs, against a limit of 100, so other random draws could fail it. | The first selection of a gateway resends the open block. The worst p99 of those 120 runs is now under 70 ms. |
| `TestDegradedQuorum` | With 30% of the messages lost, a follower's replication waits for repeated fetches. It then got the lead, was judged by the mean of those waits, and handed over as unfit within milliseconds. In 1 of 400 seeds that made 7 epochs, where the test allows 6. No seed had a solo epoch. | A leader becomes unfit only while its current delay is over the limit too (`TestWaitBeforeATurnMakesNoLeaderUnfit`). |
| `TestVoid` | Its setup must cut a link, get a preconfirmation and kill seven processes within one block. That took 42 to 91 ms in 6 runs at a load average of about 90, so only a stall of the machine of nearly a second misses it. | None. An attempt is repeated only if its setup missed the block, never after a failed assertion. |
| `TestRecoveryAwaitsAnAnswerThatARestartRevoked` | Its setup relied on a copy taking over 2 ms, and the fix above moved the draws. | The setup withholds the copy. |
| `TestEmptyProducerDownloadsAndBackfills` | A bug, [loss-24](loss-24-backfill-misses-certificates.md). It showed while 32 packages ran 32 tests each at once. | That fix. `scripts/test` also runs at most one unit test per core. |
| `TestMembersThatShareAddressesAreRemovedInLinearTime`, and two readers' tests beside it | On two shared cores with the race detector, its 20 s of wall time passed, and so did the others' 30 s for a whole connection. | It counts its thread's CPU time, and the 30 s apply to each event. |
| `TestReadersThatDoNotReadHoldNoBlocks` | It probably measured the heap during a load that took over 500 ms. | It waits up to 20 s for the same bound. A held block would stay for 600 s. |
| `TestRestoreResumesTheDownloadAfterACorruptCopy` | It counted two requests, probably because the first was hedged after 100 ms. | The second producer withholds a hedged request. |
| `TestTwoProducersLostWhileTheSurvivorWasBehind` | It stopped a replacement 150 ms after its start, when its gateway showed the survivor's chain and its disk had none. `clear-recovery-mark` rightly refused. | After that refusal, the test does once what the message says. |
| `TestOldDiskOfAReplacedChainIsStoppedByOnePeer` | A bug, [loss-29](loss-29-old-disk-before-the-first-final-block.md), which is fixed. | None. |
| `TestBackupOfAReplacedChainIsNotServed` | Read from the code, not seen: two producers can form the quorum while the third still needs the answer of the one that the test then destroys. | It waits until all three are ready. |
| Seed 6958 | The simulated operator confirmed a disk once, and a graceful stop then ended that process. | The operator confirms each process. |

Wrong guesses for the first: a heap address in the trace, and the order of a map. Five full traces had no address, no loop over a map in the state machines
depends on the order, and 25 runs of seed 15 on each of two commits of that day were identical.

## Clusters that shared a starved machine

With four clusters at once, `flash-sale`, `pipelined-sender` and `poison-then-kill` failed in one run of CI, and the last two again in a repeat, during which the host took 45 to 53% of the CPU time.
The load generator's own scheduling lagged by 130 to 200 ms at p99. An earlier run, on an earlier commit, had passed all three.

`pipelined-sender` had hit a bug, [crash-23](crash-23-retries-out-of-phase.md). The other two need a backlog to drain within a timeout, which half of the CPU time does not allow.
The process tests now run three clusters at once, and each scenario that builds up a backlog alone. No limit, workload or seed changed.
