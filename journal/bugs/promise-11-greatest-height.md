# promise-11 and test-1: the greatest height, and the views, stood still

**Found by** a model that reviewed the checks. The simulator had given views 3 s after a fault of a producer, and required new heights only up to one lost producer.
With 1.5 s for both in every run, 68 of 3,000 seeds failed, all for heights.

## Causes and fixes

| Cause | Fix | Test |
| --- | --- | --- |
| When a shorter chain won, its leader sealed the abandoned heights again, one a second. After 70 s of solo blocks, clients saw no new height for 70 s. | A producer keeps the greatest height that it has held, and statuses carry it with its age. A leader that is behind it seals at once. | `TestShorterChainPassesTheGreatestHeightAtOnce`, `TestNewHeightIsOverdueBehindAnotherChain` |
| A restarted producer took a peer's seal of the height on its own disk for progress, and moved its deadline. | The watchdog ignores proofs of the stored height. | `TestProofOfTheStoredHeightIsNoProgress` |
| A producer's status still named a solo tip that a final block had abandoned, so its peer delayed a takeover by an interval to copy it (seed 65618). | A status names only a tip that the tree holds. | `TestStatusOmitsAnAbandonedSoloTip` |

Only a quorum leader takes a peer's height, from its last status of any age. A solo leader that matched a longer solo chain would no longer yield to it.

Wrong turns: the first version timed the next seal only when the leader wrote its own, so a report that came later had no effect (seed 3594). The stored height first shared
a field that any older proof cleared (seed 4186), and then left out a final block whose entries had been trimmed (seed 16474).

**Cost.** Two fields in a status. Up to 256 blocks follow each other within about a second, with equal timestamps, and a pending configuration change takes effect that many seconds sooner.

## What is exempt, and why

None of the exemptions applies to faults of the log with one lost producer.

| Case | Argument | Test that is expected to fail |
| --- | --- | --- |
| The running producer does not hold the greatest height. | If it is cut off, its inputs are the same whether its peers sealed one block or a thousand before they stopped. If it has only heard of the height, it lacks the state, and any block that it puts above is on a chain that cannot be extended to the final one. | `TestKnownIssueProducerLacksTheGreatestHeight` |
| It has left that height for a shorter chain, and a link to a peer is faulty, or still delivers what a fault delayed, or a peer stops just then. | The leader cannot learn the height in time. The follower could seal the missing blocks itself, but two solo seals win by parent rule 2, so the next takeover would void preconfirmations that it could have honored. Promise 3 comes first. | `TestKnownIssueLeaderDoesNotHearOfTheGreatestHeight`, `TestKnownIssueGreatestHeightIsStillInTransit` |
| It follows a chain with under two solo seals, a new height takes the second, and it has such a link, or it hears only one peer and they are not both voters. | The producer that it does not hear may hold preconfirmed batches, which a second solo seal voids by parent rule 2. A solo leader that took the height from it would void the same batches, up to an interval sooner than it must. | `TestKnownIssueFollowerWithoutAQuorumWaitsForTheSecondSoloSeal` |
| No view takes a published block, because its producer follows another chain or has stopped. | Usually that is a deadline seal on a prefix of entries that are still arriving or being executed. A view that took it would report voids that promise 3 forbids. Otherwise the block was replaced in the milliseconds before a view had it (seed 53700, after 15 ms). Avoiding that would make the deadline depend on the gateway's loop, and was not tried. The block itself is served on time. | `TestKnownIssueViewsStandStillWhileALongChainIsExecuted` |

One more case has no exemption, because no random run is long enough: a chain that is over 256 blocks behind keeps its schedule until it is within 256. Each block costs every node CPU time, so some
distance always takes over 1.5 s, and a longer burst would use up the notice of a key change. `TestKnownIssueAbandonedChainIsTooFarAhead` shows it.

Slow commits were another: at 200 ms a write, a few repeated heights took over 1.5 s (seed 64786). The leader now seals them without waiting for commits, as [promise-27](promise-27-burst-makes-gateways-stale.md) describes
(`TestSlowCommitsDoNotDelayTheGreatestHeight`). It still waits for each while a configuration change is pending.

## The 16 seeds of 200,000

Of the 200,000 seeds from 7,000,000 on, at 0917c95, 16 failed: 14 for a new height and 2 for a view. Each test below failed before its fix.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| 7015850, 7019708, 7056026, 7164330, 7170994, 7190250 | A producer with a slow disk sealed one repeated height at its deadline, and stepped back. | A follower has a second deadline, which only a new height moves. It then seals empty blocks up to one. | `TestProducerWithAHungDiskPassesTheGreatestHeight`, `TestFollowerOfASoloLeaderPassesTheGreatestHeight` |
| 7085674, 7093930, 7158698 | A producer's own seals of repeated heights moved its deadline. It then yielded to a leader that it could not reach. | The same. | `TestRepeatedHeightsDoNotPostponeANewHeight` |
| 7058186, 7119148, 7124514 | The leader ignored the greatest height of a peer that could send but not receive, because its statuses echoed no token. | Any status counts. A height is no vote. | `TestLeaderTakesTheGreatestHeightFromAPeerThatCannotReceive` |
| 7101292, 7143291 | A restarted leader's deadline came before its schedule. That seal stayed uncommitted, and was hidden for the usual 200 ms. | It is shown from the deadline on. | `TestUncommittedSealAtTheDeadlineIsShownAtOnce` |
| 7126668 | The holder's statuses were still delayed after the link's fault had ended. | None: the second exemption above ended too early. | |
| 7027053 | The holder, cut from a solo leader, followed that leader's first solo seal, at the same height. | None: the third exemption above. | |

The follower's seals void nothing new. It writes a single solo seal, which wins by no rule that voids; or extends a chain that has two already; or holds every committed entry; or is on a chain that a final block has abandoned.

Wrong turns: at the second deadline, the follower first went solo, as it does at the watchdog's. The gate or the slow disk then made it step back before it sealed, in a loop. Keeping a solo leader with a slow disk in its role
until it had caught up fixed only the first row.

A temporary generator that aims its faults at the end of a longer solo chain failed 11 of 5,000 seeds before these fixes, and 5 of 75,000 after the first version. Three of those led to changes: the follower also seals with
three producers in touch that cannot vote, and while it lacks a final block; and the third exemption covers a peer that cannot send. Two remained, with no exemption, both for the views:

- A solo leader resumes from a suspension, and is on schedule by its clock. The views stay with it, and ignore a peer that seals at its deadline and steps back for a slow disk (`TestKnownIssueViewsFollowASoloLeaderThatWasSuspended`).
  It is open. The views would have to alternate between two solo chains, or the solo leader to match another chain, to which it then never yields. Neither was tried.
- A solo leader's embedded gateway has downloaded a final block that its sealer still waits for, over a slow link. No view can take its seals, and its peers have just started. It is [fixed](#a-producer-that-lacks-a-final-block).

At fcca110, 1 of the 130,000 seeds from 9,000,000 on failed: in 9018671, no view had a new block for 1.55 s. It is fixed below. The worst gap between seals was 1.444 s.
Later, with no exemption changed, 64,244 seeds from 10,000,000 on passed at b374fda, 103,937 from 15,000,000 on at bff7053, and all 200,000 from 16,000,000 on at d227079. The worst gap between seals was 1.44 s.
At 1555334, 34,020 ordinary seeds from 8,010,000 on passed. On 3,000 other seeds, the first version voided 548 preconfirmations, as many as the code before it.

**Cost.** After overlapping faults, up to 257 empty provisional blocks with void marks, 64 at a time, which may become final.

## A producer that lacks a final block

| Cause | Fix | Test |
| --- | --- | --- |
| Seed 9018671: restarted peers held a final block only in their archives. The producer fetched in vain for 200 ms before it asked an archive, and was cut off by then. | An empty answer of a peer starts the download at once. | `TestFinalBlockThatPeersHoldOnlyInArchivesIsDownloadedAtOnce` |
| The sealer fetched the final blocks of its embedded gateway, but kept only the newest final position that it had heard of. If that was a later one, they never became final, and it sealed on a chain that no view could take. | A head that lacks the gateway's final seal moves to it, unless that seal is of an earlier generation. | `TestSealerThatKnowsOfLaterFinalBlocksTakesThoseThatItDownloaded` |

**Cost.** A download that a later fetch would have made unnecessary. No message changed. With these fixes, the 4,000 seeds from 13,000,000 on passed.

Two cases are open, with no exemption:

- The first fix shortens the window from 200 ms to two round trips. A producer that is cut off within it seals a height that it knows to be final, and no view takes that block (`TestKnownIssueNoViewShowsASealOfAFinalHeight`).
  Sealing past the final height was rejected without a trial: the producer cannot tell whether the block is about to arrive, and its view would report voids of final payments.
- A producer gets only the first of the final blocks that abandon its long solo chain, and its peers stop. It repeats the heights on schedule (`TestKnownIssueChainThatLacksAFinalBlockRepeatsHeightsOnSchedule`).
  A failed fix kept the published height after its block was withdrawn, so that the watchdog sealed past it. The test still failed, 4 s later. No random seed has shown this case.

## Two leads that broke no promise

- **A follower's burst might void a batch of a leader that it does not hear.** 1,096 scripted runs combined an abandoned chain, a cut from the leader, late statuses and the leader's crash around the deadline. None broke a check.
  In 24 the follower sealed several blocks. One of those had a void, which its earlier seals as a solo leader without the log had caused, under a mark. A status that is out of date could still allow such a void, and it would have a mark too.
- **Two followers might seal together.** The deadline for a new height has the watchdog's stagger (`TestDeadlineForANewHeightIsStaggered`). Each follower counts from its own receipt of the height, so both can seal on slow links, as at the watchdog's deadline.
  In 500 of those runs with 279 such seals, no two followers sealed within 100 ms.

## test-4: suspensions

The checks of freshness leave out the time for which a node was suspended with its monotonic clock. That stays. Such a node has the same inputs as one that was not suspended, and the suspension
can fall between any test of freshness and the write to the socket. Only a round trip after the request rules it out, and reads behind a barrier have that and no exemption.
`TestKnownIssueSuspendedGatewayTakesItsViewForFresh` shows the stale view, and requires that it ends within 260 ms.

`TestLateStatusesDoNotPostponeTheDeadline` meets the withdrawn block by chance: a late batch replaces the survivor's block before a view has it. With its link of 600 ms, 1 or 2 of 40 seeds did so,
both before and after the leader began to store its certificates, which moved the case onto one of the test's ten seeds. That one run was made an expected failure, and was repeated with the exemption. The other 29 had none.
A first change exempted all 30, which a reviewing model refused. The leader's confirmations of sequenced payments then moved the case off that seed again, so no run has the exemption now.

## The survivor behind a slow link

The case came back on seed 3 of that test, the third time that an unrelated change had moved it onto one of its seeds.

**Wrong guess.** It looked like a race between the survivor's block and the gateways' next probe, to be fixed by keeping that block as the head for a probe period. The trace showed that no other gateway could have taken it:
the views had 13 committed payments from the log, and the block had 11. Only the embedded view had been winning that race, by showing a block that voids preconfirmations.

**Cause.** The survivor knew the committed position, and the log held the two batches. But the stopped leader's statuses were still arriving, so it took itself for a follower of a live leader, which does not read the log.

**Fix.** A follower reads the log and the gateways in the last 150 ms before its deadline, whomever it hears. It then seals on all that the views have, and the late copies replace nothing. A healthy cluster never comes that near the deadline.

| Leader stopped 5 to 240 ms before a seal, link of 600 ms, 72 runs | Before | After |
| --- | --- | --- |
| Runs in which the views stood still for over 1.5 s | 5 | 0, also with the log down |

The expected failure of this case is now `TestSurvivorBehindASlowLinkSealsOnAllEntriesThatTheViewsHave`, with the same six runs and two more. The exemption stays, for entries that cannot be fetched or executed in 150 ms, and for one that reached only the slow link.

## Five of the expected failures were bugs

A model that reviewed the documented limits found that five of the nine were not inherent.

| Case | Change | Test |
| --- | --- | --- |
| A chain that lacks a final block repeated its heights on schedule. | A solo leader passes the greatest height at once if it has published that height itself. | `TestChainThatLacksAFinalBlockPassesItsPublishedHeights` |
| A leader over 256 blocks behind kept its schedule, so a chain that was 1,000 ahead stopped the height for 744 s. | A quorum leader repeats 256 heights per interval, from up to 4,096 behind, unless a configuration change is pending. | `TestLeaderPassesAnAbandonedChainThatIsFarAhead` |
| No view shows a published seal (three tests). | At `/provisional`, `eth_blockNumber` and the block or header `latest` are the producer's own solo block, if that is above its view and at most 1.5 s old. | `TestLatestProvisionalBlockIsARecentOwnBlockAboveTheView` |

**Still expected to fail.** `TestKnownIssueAbandonedChainIsTooFarAhead` now has 600 blocks, which take over 1.5 s at that rate. The three tests of the views check the views, which stand still as before:
one that took such a block would report voids of payments that are about to be honored. So balances and receipts at `latest` are those of an earlier block. A block at a height that the producer knows to be final
is not served as `latest` either, because that answer would be known to be wrong.

**Cost.** Up to 4,096 empty blocks in 16 s, which count toward `retention_blocks`. A takeover preconfirms nothing meanwhile, and payments become final within milliseconds instead.
