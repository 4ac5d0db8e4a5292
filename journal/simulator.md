# The deterministic simulator

## Problem

The state machines had barely run, and the rotation model covers safety only: no timing, no gateway, no client.

## Design

- One goroutine, one PCG generator, one heap of events. Each event loop of `internal/node` is a `process` with a mailbox
  and a timer. Messages are shared pointers; only `Submit` is copied, because the verifier fills it in.
- The ground truth is taken at the edges, with no hook in the product: every entry when its author first sends it, and
  every disk write when it completes. Checkers compare each ack, certificate, status and client answer with that.
- The archive is a height per producer over the one final chain. A ledger for a restart is a replay from the genesis.
- Payments are well-formed RLP with a serial number for a signature, which saves the cost of secp256k1.
- Faults are functions that return their own undo, so the random plan and the scripted scenarios share them.
- The documented limit (an unmarked rollback with no witness in reach) is detected at the moment that the producer would
  trust one answer, and turned into a marked restore. Forbidding other faults during such a recovery would test less.
- `Submit` and `Refusals` are never duplicated. The gateway counts refusals to know that no copy is in flight, so it
  depends on that. `wire` used to allow it and now says so.

Cost: about 47,000 events and 75 ms per seed on one AMD EPYC core, against a goal of 50 ms. The profile is flat (the
largest items are RLP statements at 11% and allocation at 15%), so I left it.

## Bugs

A seed reproduces a run only on the same source, so each seed is for the commit before its fix.

| Symptom | Found by | Cause | Fix |
| --- | --- | --- | --- |
| "Accepted" for a payment on one disk | seed 28, 130 of 5,000 | An abandoned batch, perhaps never committed, set the flag that answers clients | `wasApplied`: only the view proves acceptance |
| "Nonce too high" or "too low" for a final payment; a refused payment became final | 973, 3460, 1034 | The verdict of a solo or stale leader was passed on | A verdict needs a live leader's barrier after it, and finality while a copy is unanswered. A solo verdict becomes "unavailable" |
| Ack of an entry that is only in a snapshot | 53 | A leader's status made a voter accept the final seal | Accept only entries after it |
| No seal for up to 10 s after a wipe | 683 | An empty disk took itself for a new chain | Only an unmarked one does |
| Gap over 1.5 s with a slow disk | 693 | Stepping back for a faster peer outranked the deadline | The deadline comes first |
| Three solo epochs after a common restart | 1270 | The takeover timers ran during the listening period | They start at its end |
| Gaps over 1.5 s after restarts and healed cuts | 69, 620, 1756, 2035, then 621, 4934, 103123 | A seal was timed by its arrival, and later by reports that a link had withheld or delayed | A seal is timed by a producer that knows its time; the report is bounded by its echo, or by one interval per block |
| A solo producer dropped its blocks | 5183 | A status 600 ms late passed for a live leader, which cleared all solo tips | A status that ends a silence must be prompt; tips that contain the committed entry stay |
| Thousands of solo opens, no seal | 11750, 10507, 31331 | Opening changed the producer's order, which moved its deadline into the future, so it stepped back | A due seal comes first, and a leader has order 0 |
| A voided preconfirmation had no notice | 13826 | Solo batches were skipped, but a quorum epoch in the same block can preconfirm them | They count |
| Void notices lost for good | `TestVoidNoticesOutliveTheirLeader` | Only the leader of the open wrote them | Each holder keeps them until they are final |
| No finality with one producer down | `TestLostDisk...`, then 32318 | A restarted peer has final blocks only in its archive, which was asked only from a lag of 3 | Also ask it when fetching stalls for 200 ms |
| The same, in recovery | 111358 | The tip of a peer that answered and then died was awaited for ever | That answer counts as lost after one interval |
| A handover dropped the old leader's seal | 30% loss scenario | The third producer's promise came first | Wait up to 100 ms for the old leader's head; extend `best` within its epoch (rule 3) |
| A returning producer cost a handover 150 ms | `TestProducerReturnsBeforeItsTurn` | Its recovery cancelled the proposal that the other peer had granted | Cancel only if no voter can grant it |
| A cut-off producer went solo at each handover of the others | `TestCutLeaderYieldsToTheLog` | The log shows no leader for a moment | A yield holds for 100 ms |
| A producer that was behind went solo | 30% loss scenario | Its deadline counted from its own last seal | A later seal at a peer counts |
| Restarted brokers stayed in recovery | `TestLogOutage`, brokers killed | The newest gap, which nobody could fill, starved the older one | Fewest failures first |
| Block 1 was solo after a staggered first start | real processes | The deadline ran during the wait for the peers | The schedule starts after it |

Two changes come from reading, with no failing seed: the read lease counts only a peer that takes the leader for live
(another may promise at once), and a detected rollback marks the disk (a restart used to forget it). The last producer in
order also got the second one's deadline, after a seed reached 1.477 s.

## Checkers that were wrong

- Linearizability demanded the newest committed *entry*. Seed 3690 legally replaced a committed `open` with no payment
  after it. It now demands the newest batch, and accepts only a solo open as the excuse, where it used to accept any later epoch.
- The 30 s bound took "in a solo batch" for "sealed". It missed a quorum batch under a solo seal, and passed a solo batch
  with no seal. It now looks for the seal.
- The void report was checked at the arbitrary instant at which a run ended. It now has two turns from that instant,
  because a lost notice is written by the next leader that held the batch. The public mark is still checked at once.
- The void scenario expected a per-payment report at every gateway with all brokers dead, including gateways that had
  never received the batch. It now expects the mark at every gateway, and the report at the one that gave the preconfirmation.

## Wrong guesses

- `chain.NullSigner` looked harmless, but a gateway takes a zero signature for "unsigned" and never passed heartbeats to a
  lone producer. The simulator signs with a constant.
- Progress checked only on a fully healed cluster hid both bugs that stop finality with one producer down.
- Bounding events per 50 ms did not bound the run time: a loop of solo opens made one seed run for minutes. Opens have their own bound.
- Letting a peer's later seal move the *schedule* of a producer that is behind lost 3 blocks in 16 under loss, as a
  successor without the seal waited a whole interval. It moves only the deadline.
- The first test of voting from an empty disk did not catch its mutation: the peer remembered the lost acks. That peer now
  restarts too. The test was also shorter than the wait of a new chain, which is what an unmarked empty disk looks like.

## A million seeds

Each round ran seeds 1 to 1,000,000, for about 30 core-hours. The first 30,000 seeds had passed before round 1.

| Round | Commit | Failures |
| --- | --- | --- |
| 1 | 317feb5 | 41: 32 gaps over 1.5 s, 8 without progress, 1 election loop |
| 2 | d77beb2, 18 of 20 shards | 36: 28 election loops, 7 gaps, 1 vote from a rolled-back disk |
| 3 | a561b40 | 4: 2 gaps, 1 without progress, 1 wrong answer |
| 4 | a226d36 | 2: 1 unreported void, 1 without progress |

Any change of timing changes what a seed does, so a seed that passes after a fix proves little. The regression tests are scripted instead.

| Symptom | Round, seed | Cause | Fix |
| --- | --- | --- | --- |
| A rolled-back producer voted | 2, 617803 | A witness's first status changes the token, so it was no answer, and its evidence was ignored too | Any status is evidence, and so is a committed position of an own epoch |
| "Accepted" for a rejected payment | 3, 993859 | The scan ended the waiting calls before it looked for a rejection | The rejection comes first |
| Gaps | 1, 39052 | A slow link went on delivering a dead leader's statuses, and a live leader outranked the deadline | From 400 ms on the deadline outranks it |
| Gaps | 1, 337876; 3, 611758 | A withheld heartbeat dated another chain's seal | Such a seal cannot postpone the schedule, unless an echo dates it |
| Gaps | 1, 737132; 2, 244639 | A restarted producer seals early, and its peer took that seal for on time | No estimate across a solo open, or for a seal that arrives 250 ms early |
| A gap | after 3, 5017331 | Restarted producers dated a seal by a withheld heartbeat, and vouched for that time to the survivor | Such a time is not passed on |
| Election loops | 2, 67836 | My fix of round 1: overdue on the leader's chain but not on the solo chain, so it opened and stepped back | Check again on the solo chain before opening |
| Brokers in recovery for ever | 1, 516811; 3, 425078 | They waited for a tip that its holder had pruned, or that their own retention excluded | The tree drops a pruned tip; one below the retention counts as held |

Two faults were the simulator's. A model that did not write the changes checked each; see `code-review.md`.

- A lost disk counted as recovered after a write that was issued before the recovery (32596, 357055). The run then lost a second disk.
- A restarted producer can write a lost seal again byte for byte, which did not count as a seal (681815).

The deadline has a price. A follower whose link to the leader takes over about 225 ms each way cannot tell a late seal from none, so it
seals a provisional block, and steps back. By calculation that is the threshold; `TestLongLinksCauseNoSoloSeal` holds at 200 ms.

### Round 4

Both failures were the system's, and no check changed. The fresh seeds after their fixes found a third bug, which the million had missed.

| Symptom | Seed | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- |
| A gateway showed a mark, but no void for its own preconfirmation | 112723 | The solo chain diverged before its open, so its mark (index 7) lay inside a quorum batch (6 to 9). The replica compared only the batch's first index | Compare each payment's index | `TestVoidMarkInsideABatchVoidsItsLaterPayments` |
| No finality with one producer down | 86094 | A peer's accepted tip had been abandoned by a final block, so nobody held it. A restarted producer waited for it, although its own tip was greater | The local tip counts in the recovery's maximum | `TestRecoveryDoesNotWaitForALesserAbandonedTip` |
| A stale barrier read at a replaced leader | 2062886, also at a108ad9 | The lease combined one peer's recent echo with the other's older statement that the leader was live. The first peer promised at once | The lease starts at the echo of the peer that grants it | `TestLeaseStartsAtTheEchoOfThePeerThatGrantsIt` |

In 86094 the check was right: the restarted producer's disk was unmarked and not behind its votes, so one answer lets it vote. The
fix leaves the resulting `accepted` as it was, so the modelled rule is unchanged.

One change comes from reading, with no failing seed. A leader without a recent ack sends a status that claims no lead, after which a peer
may promise at once. That peer's delayed echo of an earlier status still gave a lease (`TestStatusWithoutALeaderCancelsEarlierLeases`).

Each of the four tests fails without its fix. The million has not been repeated after them.

| Source | Seeds | Failures |
| --- | --- | --- |
| a108ad9 and the first two fixes | 2,000,001 to 2,070,000 | 1 (2062886) |
| c2a5071 and all four | 2,070,001 to 2,150,000 | 0; worst seal gap 1.44 s |

## Known weaknesses

- A solo producer that diverged before its open seals a provisional block that contradicts a standing preconfirmation with no covering
  mark (13 of 3,000 seeds at 317feb5). The block is abandoned later, but until a peer returns that preconfirmation is neither honored nor void.
- The seal gap is measured where seals are written. A producer that follows a leader only over a slow one-way path can
  inherit that delay, 50 ms per block, and would then replace a dead leader late.
- Per-payment void notices are lost if the leader that adopts the mark stops before they commit, and every other holder
  restarts before its turn. The public mark remains.
- With 30% of the messages between producers lost, a fetch can miss its 250 ms timeout twice, and a successor then seals
  solo. That breaks no promise, but `TestDegradedQuorum` forbids it, so its loss case is sensitive to changes of timing.

## Rare seeds after a new fault

Adding a fault shifts every seed's draws, so each million is a new sample. One million on `9a6b6ac` failed four times. Two were old safety defects that several earlier millions had missed, so a clean million bounds such defects only loosely.

| Seed | Cause | Change |
| --- | --- | --- |
| 15066228 | A rolled-back producer wrote a solo open with the same bytes as one that it had lost. That connected entries which waited for it, and only the network's path queued connected entries for the disk. It then acknowledged them. | Both paths store what they connect. |
| 15576131 | A leader reported a slow disk, so its peers replaced it without waiting for its read lease. Its disk recovered, the lease held again, and a barrier read missed a committed batch. | A status with a slow disk ends the lease. |
| 15403094 | The rule for [the first time after a start](early-solo-seal.md#after-a-start) also ignored a quorum seal, so the next leader sealed at once. A producer that was cut off later took that seal for punctual: 1.54 s. | The rule applies only to solo seals. |
| 15262800 | The simulator's own error: three overlapping drips held a link for 16.7 s after the faults ended, and recovery had 15 s. | Such a run gets 1 s from the last delivery on any link. |

Two seeds of the next million, on `b1a712b`, failed the cadence check until [the watchdog](seal-watchdog.md). In both, every producer had been down. The check counts from a producer's start or resume, which is stricter than
[the promise](../docs/guarantees.md#1-blocks-stay-on-schedule): that counts from the end of its wait for the peers.

| Seed | What happens | New seal shown |
| --- | --- | --- |
| 16679924 | A restarted producer with a 900 ms disk seals a height that is final elsewhere, so nobody can show it. The next seal comes a second later. | 1.9 s after the start, 1.1 s after the wait |
| 16857399 | A producer whose disk was rolled back to `init` takes the chain for new. It keeps that long wait, although it has copied two blocks, until its second peer answers. | 1.9 s after its resume, 1.0 s after the wait |

Ending the wait of a new chain at the first copied seal would probably fix the second. Both causes went away with the [watchdog](seal-watchdog.md).

## Seeds with configuration changes

Seeds 1,300,000,001 to 1,300,200,000 gave 51 failures at 9c5822d. Fifty were [late blocks in the views](seal-watchdog.md#whole-blocks). After that change, 115,660 seeds from
1,400,000,001 gave 7. Any change of timing moves a seed, so reproduce the first row at 9c5822d. The others came from the change of 2cb373e applied to b496f68.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 1300083551 | **Wrong answer:** `void` for a final payment | The replica skipped the history if the voided slot was inside its window, on the guess that a payment is sequenced again after its void. A solo chain had it one block *earlier*. | Only a revert spares the search. `TestVoidedPaymentMayBeFinalBeforeTheWindow` |
| 1400048807 | No preconfirmation ever again | Three brokers had new keys and no quorum entry, so they signed their views with the keys of block 0. Producers that had restarted accepted no view, and so appended nothing. | A read names the reader's block. `TestEmptyBrokersPreconfirmAfterTheirKeysChanged` passed without the fix until it restarted the producers too. |
| 1400055183 | A gateway never heard a producer again | Its probes carried the heartbeat of a fork that lacked a key change, and were dropped whole. The cause was inferred from the trace: probes went unanswered while the log's link worked. | An attachment that does not verify is removed. `TestProbeIsAdmittedWithoutItsInvalidAttachments` |
| 1400016116 | Over 12 solo epochs in 50 ms | A producer that downloaded final blocks, with no recent status of a peer, went solo after each. | Downloading counts as copying. |
| 1400016649 | 1.31 s between seals after the loss of one producer | The wiped leader returned, collected both promises, and then executed 12 blocks. | A follower proposes only if it could open at once. |
| 1400077931, 1400081114, 1400119455 | No new block in a view for 3 s | The simulated sealer could not read its own archive, as a real one does, so it stayed behind its own gateway. | The model reads it. |

The last three rows have no scripted test, and their seeds may pass only because the timing moved. The next sweep is their evidence.

Seed 31000268 once answered `unknown` for a preconfirmed payment, on an uncommitted build, after all nodes had restarted and both peers of the new leader had paused. Its cause is not known.
`TestAcceptedPaymentIsKnownAfterAFullRestart` scripts that sequence with random delays, and passed 3,000 variations. One guess is a gap of the check: it permits `unknown` without a quorum for a
final payment, but counts a block as final only once a view has shown it.

`TestSeedReproducesRun` failed once, with seed 15, during the work on the watchdog. Its cause is not known. It passed 30 repetitions on a later build, which is 1,440 runs.

## Seeds of the audits

Seeds 51,000,001 to 52,000,000 gave two failures at 68188ce. Each fix was first applied to that commit, where the seed keeps its course up to the failure. Each test fails without its fix.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 51609285 | **Safety:** a rolled-back producer voted from its old tip | Both peers had answered, which ended the wait for a second answer for good. The only holder of the newer tip then restarted before it was copied, and the other answer sufficed at once. | The wait runs from the last time that both answers stood. `TestRecoveryAwaitsAnAnswerThatARestartRevoked` |
| 51576103 | No new block in a view for 3.03 s. Seals were on time. | A follower had started behind a delay of 2 s, so the dead leader's statuses passed for recent, and its near peer believed it. | The near peer's verdict counts. `TestDelayedStatusesOfADeadLeaderDelayNoTakeover` |

The first fix of the second seed tested for a round trip above one interval, but the measure is capped at exactly that. The second attempt passed the seed, yet took over only after 1.8 s, because the link had no measured
round trip so far. An unknown one now counts too, and the takeover takes 151 ms.

Seeds 52,000,001 to 53,000,000 gave one failure at ec6e37e, and 17,304 seeds with configuration changes gave none.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 52455745 | No new height for over 1.5 s. The quorum's blocks were 1 s apart. | A producer that was cut off sealed height 4 early as a follower, and again after it went solo. That second seal renewed its deadline, and it then yielded to the log. | It renews the deadline only if the deadline forced it. `TestSecondSealOfAHeightCountsOnlyAtTheDeadline` |

The third audit's seeds, from 53,000,001 at 378ef53, found this:

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 53724791 | **Wrong answer:** `unknown` for a payment that a solo producer had accepted and still held | Each heartbeat of a new leader requests a probe, and those counted as periodic. Seven went out within one round trip, so the gateway took that producer for out of reach and did not ask it. | At most one probe counts per 25 ms. `TestBurstOfRequestedProbesPutsNoProducerOutOfReach` |

Seed 31000268 also answered `unknown` beside a new leader, so it may have had this cause.

## 202,890 fresh seeds during the last changes

They ran at idle priority on each new commit from bcd831a3 to 35849975: 149,622 with three producers and 53,268 with five, most of them plain, with payment types or with light gateways. The worst gap between seals was 1.41 s.
Three failed, all with light gateways and payment types: [crash-46](bugs/crash-46-light-gateway-resends-a-rejected-payment.md), [test-17](bugs/test-17-voids-read-from-a-light-gateway.md) and [client-90](bugs/client-90-delegated-payment-has-no-original.md).
About 100,000 ran after the last of those fixes, without a violation. Five producers have so had only a quarter of their 200,000.
