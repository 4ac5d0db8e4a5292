# The tests of each promise

[The guarantees](../docs/guarantees.md) name a few tests for each promise. This is the whole map as of 326000df, with the requirement that each promise implements.
Names such as `TestFrozenTail` are tests of the simulator, and names such as `frozen-tail` are scenarios on real processes.

## Limits that no protocol can remove

Each has a test that is expected to fail.

| Limit | Reason | Test |
| --- | --- | --- |
| **Never resume a producer from a memory snapshot, or clone one.** It may vote, and replace final blocks if the only peer that saw its later votes is down. | Nothing on that machine shows that time has passed, and two majorities may share only that machine. | `TestMachineThatIsRolledBackWithItsVoteNoteDoesNotVote` |
| A node that is suspended together with its monotonic clock serves an old view as fresh for up to 260 ms afterwards. | That clock is its only measure of age. | `TestKnownIssueSuspendedGatewayTakesItsViewForFresh` |
| The solo side of a partition reports `provisional`, `void` or a null receipt for a payment that is final elsewhere. Such answers have `"stale": true`, unless a quorum vouched for the view in the last 250 ms. | A minority cannot know what the majority did. | `TestSoloSideKnowsThatAPaymentIsFinal` |
| While faults of several producers overlap, blocks are sealed on time, but the greatest height can stand still for over 1.5 s. | The same: a producer cannot seal above a block that it lacks. | `TestKnownIssueProducerLacksTheGreatestHeight`, and the others of promise-11 |

Producers and brokers bound the work that a gateway's messages add to each step (`TestFloodingGatewayBreaksNoPromise`, `TestLogReadsOfOneLinkAreBoundedInEachStep`).

## 1. Blocks stay on schedule

> Blocks are sealed at no worse than 1.5 times the interval whenever a producer is up, whatever state the log is in.

| Fault | Simulator | Real processes |
| --- | --- | --- |
| Frozen tail | `TestFrozenTail`, `TestElevenOfTwelveGatewaysFrozen` | `frozen-tail` |
| The log is down, slow or flapping | `TestLogOutage`, `TestLogDelay`, `TestLogFlaps`, `TestPartialLogFault` | `log-outage`, `log-delay-sweep`, `log-flap`, `log-one-way`, `log-loss`, `gateways-down` |
| Poison record | `TestPoisonBurst`, `TestLargeBurstDisplacesNoSmallPayment`, `TestRefusedRecordIsNotReplayed` | `poison-record`, `poison-then-kill` |
| Catch-up herd, overload | | `catch-up-herd`, `waiting-calls`, `TestOverloadBreaksNoPromise` |
| The leader is lost | `TestLeaderLost` | `leader-kill`, `leader-pause`, `leader-returns`, `leader-cut`, `leader-kill-log-down` |
| Two of five producers, or a site, are lost; three are | `TestRandomSeedsOfFiveProducers` | `five-two-lost`, `five-site-lost`, `five-three-lost` |
| Two of three producers are lost | `TestTwoProducersLost`, `TestSoloBlocksBecomeFinalAfterMinutes` | `two-producers-lost`, `two-producers-lost-log-down` |
| Only the watchdog can seal | `TestWatchdogSealsWhileAnElectionHangs`, `TestSuspendedLeaderCannotPostponeTheDeadline`, `TestSurvivorSealsWhileItExecutesALongChain` | |
| A handover fails | `TestBothFollowersLostAtAHandover`, `TestHandoverToAProducerThatCannotReceive` | |
| A producer that is cut off seals early | `TestUnheardProducerFollowsTheLog`, `TestLeaderTimesTheNextSealFromAnEarlySoloSeal` | `producer-links` |
| A shorter chain replaces a longer one | `TestShorterChainPassesTheGreatestHeightAtOnce`, `TestSlowCommitsDoNotDelayTheGreatestHeight`, `TestBurstOfHeightsLeavesGatewaysFresh` | |
| Slow producers, wrong clocks | `TestDegradedQuorum`, `TestProducerWithSlowLinksGetsNoTurn`, `TestSoloProducerWithAHungDisk`, `TestWallClockStep` | `producer-links`, `producer-delayed`, `distant-sites` |

## 2. A preconfirmation is durable

> A preconfirmation is issued only after its batch is stored on a majority of brokers.

| Fault | Simulator | Real processes |
| --- | --- | --- |
| Brokers lose disks or power | `TestBrokersKeepAcknowledgedEntries`, `TestPowerLossEverywhere` | `broker-wipes`, `minority-lost`, `restart-all` |
| A final payment needs its proof with the log down and one producer left | | `TestProofThatOnlyAGatewayHoldsReachesEveryNode` in `test/readers` |
| All nodes crash just after a preconfirmation | `TestCertificateIsDurableBeforeItsPreconfirmation` | `TestPreconfirmationOutlivesACrashOfAllNodes` in `test/readers` |
| Two producers stop as a block becomes final | `TestProducerHoldsAPeerSignatureOfEachBlockThatBecomesFinal`, `TestLastProducerHoldsAPeerSignatureOfEachBlockFromTheLog` | |
| The leader's disk lags | `TestCommitNeedsTheLeadersDisk` | |
| A void cuts the block, or only a gateway has the certificate | `TestSurvivorVoidsWithTheLogDown` | `TestProofThatOnlyAGatewayHoldsReachesEveryNode` in `test/readers` |

`TestPowerLossKeepsAcknowledgedWrites` in `internal/storage/entrystore` checks the files, and `TestChangingAnyFieldFails` in `internal/protocol/proof` both kinds of proof.

## 3. A preconfirmation is honored, or publicly void

> A sealed block contains all of its preconfirmed transactions, in the order they were preconfirmed. If the issuing producer crashed,
> the successor honors the log's durable prefix. If it cannot, it publicly marks those preconfirmations void within 5 s.

| Fault | Simulator | Real processes |
| --- | --- | --- |
| The survivor lacks batches, log up | `TestSurvivorHonorsTheLog`, `TestSurvivorWaitsForALogThatIsDelivering` | `survivor-behind` |
| The same, log down | `TestSurvivorVoidsWithTheLogDown`, `TestSurvivorThatIsBehindMarksEveryBlock`, `TestVoidNoticesOutliveTheirLeader`, `TestVoidNoticesOutliveARestartOfAllHolders` | `survivor-voids`, `TestVoid` in `test/readers` |
| Two chains compete | `TestVoidMarkCoversUncommittedEntries`, `TestUnmarkedDivergenceDoesNotWin`, `TestPromiseFencesTheOldLeader`, `TestCutLeaderYieldsToTheLog` | `split-brain` |

## 4. Every accepted payment has one outcome

> Every accepted transaction is sealed or explicitly rejected within 30 s, and none is sealed twice.

| Fault | Simulator | Real processes |
| --- | --- | --- |
| Duplicates, conflicting spends | `TestLongPartitionWithConflictingSpends`, `TestSoloProducerGivesNoVerdict` | `duplicates`, `split-brain`, `polling` |
| One producer is left | `TestSoloProducerAcceptsNoPayment`, `TestResendOfAVoidedPaymentIsNotRefused` | `two-producers-lost`, `test/stockclients` |
| A holder is silent, or has lost its disk | `TestStoredPaymentIsNeverUnknown`, `TestWipedProducerDeniesNoPayment` | |
| A long backlog of abandoned payments | `TestLongResubmissionRejectsNoValidPayment` | |
| A producer yields to the log | `TestYieldingProducerAcceptsPayments`, `TestYieldingProducerResubmitsItsAbandonedPayments` | `split-brain` |
| Restarts and power loss | `TestPowerLossEverywhere`, `TestPowerLossDuringHandover`, `TestRollingRestart` | `restart-all`, `rolling-restart` |

## 5. No preconfirmation from a frozen view

> When the log is stale or unreachable, preconfirmations are refused or delayed. They are never served from a frozen view.

| Fault | Simulator | Real processes |
| --- | --- | --- |
| Frozen, slow or lagging gateways | `TestElevenOfTwelveGatewaysFrozen`, `TestPartialLogFault` | `frozen-tail`, `stale-gateways` |
| An idle chain | `TestQuietIsNotStale` | `quiet-freeze` |
| The log returns | `TestLogReturnsAfterFiveMinutes` | `log-outage`, `log-flap` |

## Lost and old disks

| Limit | Consequence | Tests |
| --- | --- | --- |
| A producer's machine reboots while another of three, or two of five, are down or cannot write. Or all machines reboot, and one stays down. | Blocks are provisional until they return, or an operator confirms the disk. Confirming an old disk can lose final blocks. | `TestRebootedProducerNeedsBothPeersOrAnOperator`, `TestUnwitnessedRollbackDoesNotVote`, `TestLostLastRecordDoesNotVote` |
| A virtual machine is rolled back with its memory. | Its note matches its old disk, so it needs fewer answers, and only a peer that saw its later votes exposes it. | `TestRollbackIsDetectedByOneWitness` |
| A producer starts on a disk of a chain that an operator has replaced. | It exits once it hears a peer. While it runs alone, its own API serves the replaced chain. | `TestOldDiskOfAReplacedChainIsStoppedByOnePeer` in `test/operations` |
| One disk has a recovery flag, and another of three, or two of five, are down or cannot write. | That producer does not vote, so blocks are provisional until one returns. | `TestLostDiskDoesNotVoteOnOneAnswer`, `TestProducerReturnsBeforeItsTurn`, `producer-wipe` |
| One of three disks is lost while another producer still downloads its history. | One copy of those blocks remains. If that copy is corrupt, the block and its receipts are lost unless a backup has them, and no reader's stream can pass it. Balances are intact. | None |
| A majority of the disks has a recovery flag. | Nothing becomes final until an operator runs `zanzibar recover`. What only those disks held is lost. | `TestTwoLostDisksNeedAnOperator`, `TestRecover*` in `test/operations` |
| A survivor of a lost majority starts by itself. | It seals provisional blocks, perhaps below the final ones. It finalizes nothing, and no disk loses what the recovery needs. | `TestSurvivorThatStartsAfterAPowerLossDoesNothingIrreversible` |
| A broker's disk is rolled back to before its fence. | Until it hears a fenced broker, it acks for producers that were taken for lost, unless their TLS keys are revoked. An empty disk does not. | `TestFencedGenerationGetsNoPreconfirmationAlsoAfterAWipe` |
| All disks are lost. | The same command continues from a backup. Later payments are kept if the brokers reach back to it. | `TestRecoverAllProducersFromABackupAndTheBrokers` in `test/operations` |

## The simulator

In half of the seeds, the sealers spend the CPU time of 60,000 payments/s: 0.6 µs to execute a payment, 0.2 µs to revert it and 3 µs to hash it. A long step then delays what it sends and publishes.

### Faults

| Target | Faults |
| --- | --- |
| Links | loss, delay, duplication, reordering, one-way and partial cuts that drop or deliver late, links that close after a one-way cut |
| Processes | crash, power loss during a write, pause (half of them hidden from the clock), graceful stop, clock skew up to 1%, wall-clock steps |
| Disks | slow, hung, wiped, restored from a backup, rolled back without a recovery flag |
| The log | frozen gateways that replay old answers, dripping gateways, only writes, reads or acks dropped, refused records |

Half of the faults are aimed at a seal or an election. The seed modulo 8 selects the profile:

| Seed mod 8 | Faults | Seal gap | Voids |
| --- | --- | --- | --- |
| 0 | the log only | 1.05 s | none |
| 1 | the log, and one producer lost | 1.3 s | none |
| 2 | any, and a producer that falls behind is left alone | 1.5 s | under a void mark |
| 3, 4 | any | 1.5 s | under a void mark |
| 5 to 7 | any; then two producers must finalize without the third | 1.5 s | under a void mark |

Seeds from 1,000,000,000 on also record 2 to 6 configuration changes, and submit changes that only one key has approved. Faults hit while the changes are recorded, and again when they
take effect. These seeds use real signatures and take about 1.6 s each, so the tests run 16.
Seeds from 2,000,000,000 on start at protocol version 1, and their last change activates version 2. The tests run 8.

Seeds from 3,000,000,000 on destroy two producers and up to five brokers, restart any subset of the nodes under faults, and then run the planner of `zanzibar recover` on the disks.
Its chain must keep every final block and preconfirmation that the surviving disks held, and then passes all checks under further faults. They take about 1.5 s each, and the tests run 48.

Add 10,000,000,000 to any seed for a run of that kind with envelopes, freezes, an asset and holds, whose nodes start from snapshots. The tests run 200.

Seeds from 4,000,000,000 on have five producers, and `simulate -producers 5` starts there. They add two losses at once, and partitions into two and three parts.
In their profiles and checks, "one producer" stands for up to two, and "two" for three. Two losses at different times may take the gap to 1.5 s. Those from 5,000,000,000 on also record changes, and those from 6,000,000,000 on destroy three or four producers. The tests run 600, 8 and 12.

Adding 100,000,000,000 to a seed makes all gateways but one light. The tests run 356 such seeds.

Adding 1,000,000,000,000 draws a `max_round_trip` and leader priorities, and also changes them. At the end, the producers of the greatest priority must take the turns, and a minority with slow links must lose them within 1 s. The tests run 60.

### Checks

The checks compare messages and clients' answers with what the simulated disks hold. The first violation ends a run.

| Check | Requires |
| --- | --- |
| I1 seal isolation | No fault of the log delays a seal. |
| I2 finality | All final and committed positions lie on one chain and on two disks. No ack breaks a promise. |
| I3 durability | An ack follows the broker's fsync. A preconfirmation follows three brokers' and two producers'. |
| I4 position, void report | A preconfirmed payment is final at its slot, or a void mark by a producer that lacked it covers the slot, and every node with a ledger reports the void. The node that gave the preconfirmation does so within 5 s of showing the mark, and for a light gateway its replica, if that applied the batch. |
| I5 cadence | While a producer with a chain runs, some producer seals every 1.5 s. A seal counts when it is written, also at a height that was sealed before. Every 1.5 s, some node also serves a whole block that no node had shown, or a producer shows one that it lost and wrote again. Some view holds a new block, and some node shows a new height, every 1.5 s. After more than one loss of a producer, the last does not bind one that lacks the greatest height, or that follows a shorter chain while a link to a peer is faulty or as a peer stops, or that would have to write a chain's second solo seal then or without a second voter; and no view need take a block whose producer has stopped or left it, up to a gap of 3 s. |
| I6 outcome | An accepted payment is on two disks, is sealed or rejected in 30 s, and is final at most once. Resending it gives the same outcome. |
| I7 freshness | No preconfirmation is served without recent answers of a broker majority, and no old view as current. Time for which the node's own clock was suspended does not count. |
| I8 recovery | A voter holds what it helped to commit. Its votes are on its disk. |
| I9 bounds | Records, messages and waits stay within their limits. There is no message or election loop. |
| wrong answer, linearizability | A refused payment is never final, nor is a rejected one. A barrier read sees all that any node had shown. |
| wrong status | Every node runs `ResolveStatus` for recent, old and displaced payments. Each status, position, void and `finalHeight` agrees with the disks. An accepted payment is never `unknown`. |
| configuration change | Approved changes become final, and no other does. Each final entry and each certificate has the keys of its block. Headers and the fee account's balance follow the fee of each block. |
| ledger | Each final block executes, conserves money, and has the roots of a recomputation. |
| progress | After the faults, every node sees new final blocks and preconfirms again. |

### Mutations

`TestMutations` patches the sources with `go test -overlay`, and requires a named test to fail with a named check.
A patch that no longer applies fails the test. The nodes' assertions are off, except in the mutations that test them. Among them are a gate that trusts a successful read, batches capped
by count only, an ack before the fsync, a quorum of two brokers, an ignored promise, a vote from an empty disk, a
missing void mark, a watchdog that never expires and an unbounded step.

### Figures on the virtual clock

Worst values from `go test -v ./internal/testing/simulator`: 4 gateways, 200 payments/s, 0.25 to 0.5 ms per hop, 1 to 2 ms per
fsync. Computation takes no virtual time in them, so these are the costs of the protocol's timeouts, not of a machine.

| Case | Seal gap | Other |
| --- | --- | --- |
| Any outage of the log, 1 to 10 s | 1.001 s | preconfirmations back 234 ms after its end |
| All gateways frozen for 5 min | within 1.05 s | preconfirmations back in 112 ms |
| Two brokers or one gateway lost, frozen or slow | within 1.05 s | p99 15 ms |
| Leader killed, paused or cut off at any instant | 1.154 s | preconfirmations back in 162 ms, no void |
| Leader cut from every gateway | within 1.05 s | preconfirmations back in 264 ms, slowest call 263 ms |
| Two producers lost | 1.301 s | void visible in 909 ms |
| Two producers lost, behind a link of up to 2 s | 1.365 s | |
| One producer starts alone and loads for up to 700 ms | | first seal 1.45 s after the start of its process |
| 200 ms round trips, or 400 ms fsyncs | 1.049 s | no solo epoch, finality goes on |
| Bursts of 240 payments of 120 KiB | within 1.3 s | p99 of small payments 6 ms |

## Real processes

| Test | Does |
| --- | --- |
| `TestScenario` | The built-in scenarios, on a devnet. With fewer than 8 cores only the essential ones, unless `-all-scenarios` is given. |
| `TestLoadOfTheRequirementsIsPreconfirmedInTime` | Sends 3,000 payments/s without a fault, and fails if under 90% are confirmed within 100 ms. |
| `TestKernelPacketLoss` | Gives each of 20 nodes a network namespace. nftables drops 1%, 5% and 30% of the packets on every link of a gateway or a broker, and its counters must show that rate. It needs `ip`, `nft` and user namespaces, but no root. |
| `TestProducerReturnsWithADamagedDisk` | Truncates, corrupts and rolls back a producer's files just before its turn. It must lead again. |
| `TestOverloadBreaksNoPromise` | Offers more than the capacity. From 2 s after its end, every new payment must be confirmed. |
| `TestFloodingGatewayBreaksNoPromise` | Floods the producers from a faulty gateway. It is skipped with fewer than 8 cores. |
| `TestNodesHaveNoDataRace` | Wipes, kills and restarts nodes that are built with the race detector. |

## The checks of the bench

| Check | Fails if |
| --- | --- |
| Promise 1 | No node shows a new height for more than 1.5 intervals while a producer is up. When all were down, a producer counts as up 3 s after its start, or 15 s after a wipe. |
| Promise 2 | A sampled preconfirmation has no proof, or the proof lacks valid signatures of the producer and a majority of brokers for that hash and position. The sample is `--proofs` (200) per second, or all at a lower rate. A missing proof is excused, and counted, only if the position was voided or the answering node was stopped within 5 s. |
| Promise 3 | A preconfirmed payment is not final at its position, and no final void mark of that block, at or before that index, appeared within 5 s of the preconfirmation; or it is void although only producers had faults and none had returned; or a provisional block lacks it before its void mark. |
| Promise 4 | An accepted payment is in no block, final or provisional, and not rejected, 30 s after it was sent; or is in no block that becomes final, and not rejected, after 30 s in which blocks became final; or is neither final nor rejected at the end; or is both; or a hash or a nonce is final twice. |
| Promise 5 | A payment is preconfirmed although it was sent 300 ms or more into a recorded fault, and answered before its end, in which the log was unreachable or the answering gateway was frozen or cut from a majority of brokers. |
| Final blocks | The blocks do not link, or a block that was announced as final is replaced. |
| Answers | A final receipt has the wrong position, a valid payment gets a validation error, a payment that was "not taken" is sealed, or a status hides a void. |
| Proofs | A sampled payment that is in the final chain has no valid answer to `zanzibar_getPaymentProof` for its position. The sample is that of promise 2, and up to as many payments that were answered as final. No fault excuses a missing proof, and those from the 5 s before a node was stopped are fetched again after the load. |
| Reads | A read gives a wrong position, an old read gets no receipt of a final payment, a read misses a payment that was confirmed before the read was sent, or an accepted payment is `unknown`. |
| Wallets | A fill gives a nonce that a payment confirmed before it had used, or one above a payment that was not sent yet; a wrong field; a fee cap below the price; or a validation error. A proof is null, or for another payment or position, without a void. Every answer is checked, and the signatures of `--proofs` proofs per second. |
| Readers, merchants | A stream has a gap or a repeat, differs from the chain, or omits a final or void event. After a merchant has resumed on another gateway, the void of a position counts for the payments that it covers. |
