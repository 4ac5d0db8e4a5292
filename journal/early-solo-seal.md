# An early solo seal lengthens the next gap

`TestScenario/producer-links` failed promise 1 with a gap of 1.511 s (limit 1.5 s), with the rotation code of `4a4f163`. Four devnets
shared 32 cores, at a five-minute load average of 49. The workload's seed was 8089930846532287. Every other check passed.

Producer 1 could hear its peers but not reach them. The logs, in seconds of one minute:

| Time | Event |
| --- | --- |
| 54.225 | Producer 1 holds 976 of the 1,442 payments of block 22, finds the seal overdue and opens a solo epoch. It seals 22 at 54.234. |
| 54.266 | The quorum's final block 22 replaces that chain. |
| 54.267 | It finds the seal overdue again, and seals 23 at 54.277. |
| 54.775 | The quorum's leader ends its turn with block 23, half a second later. |
| 55.667 | Producer 1 reaches its deadline for 24, 1.39 s after its own 23, and opens a solo epoch in the quorum's block 23. |
| 55.726 | The quorum's final block 23 replaces that chain. It opens another solo epoch. |
| 55.785 | It seals 24 after a step of 60 ms, and logs a gap of 1.508 s. The quorum's 24 reaches it at 55.796. |

So height 23 came early, and height 24 depended on the deadline. The chain replacement and the slow step took 118 ms, and the margin was 110 ms.

## Why a million seeds missed it

The simulator timed any new seal, and the test on real processes times new heights. Also, a simulated one-way cut never closed the other
direction, as TCP does, one link at a time. With a check of heights at 1.3 s and that fault, 23 of 1,500 seeds with one lost producer failed.
Seeds 1217 and 3177 had the timeline above. Ten of the 17 others that were sorted by fault had no one-way cut, so the defect was not specific to one-way cuts.
Some seals came a whole second early.

## Causes and changes

1. **The rollback was incomplete.** When a producer's own seal is replaced before anybody has seen it, the seal before it times the next.
   `adoptSeal` moved the time back, but still compared the new chain with the abandoned seal. So the adopted seal never counted as a descendant,
   and was never dated. It now moves the seal back too.
2. **"Unseen" was a guess** that held for 450 ms after a seal was due. A seal that the embedded gateway has shown now counts as seen.
3. **Some early seals cannot be avoided**, for example by a producer that starts in isolation. Statuses now carry the height and age of the sender's own last seal.
   A leader whose final height was sealed earlier on another chain times its next seal from that. The cost is one short block.
4. **The producer starved.** The other peer still named a live leader, so the producer did not read the log, but its request for a relay never arrived.
   A follower whose source does not hear it now reads the log, and delegates its payments. In `TestUnheardProducerFollowsTheLog`, 1 to 3 solo epochs in 5 s became none.

| Changes | Seeds with one lost producer and a gap between heights over 1.3 s |
| --- | --- |
| None | 23 of 1,500 |
| 1 | 18 of 16,000 |
| 1 and 2 | 4 of the same 16,000 |
| 1 and 3 | 2 |
| 1, 2 and 3 | 0 |

With all four changes, 3 of 60,000 other such seeds exceeded 1.3 s. They have log faults too, for which the promise is 1.5 s, so the check has that limit.

## A leader with slow links

A review of these changes found an older case with one fault: links of 600 to 900 ms into one producer. It still got its turn. Its followers dated its seals
early, found them overdue, and took turns to seal five heights in 412 ms. The quorum abandoned those, and no new height came for 4.1 s.
A leader now skips a successor whose round trip exceeds the seal deadline, if the other peer's is under half of that. Skipping it whatever the other peer's round trip
would let a leader with slow links keep the lead for good. Round trips of over 1 s used to be discarded, and now count as 1 s.

| Delayed links, 24 runs of 24 s each | Worst gap between heights before, s | After, s |
| --- | --- | --- |
| Into one producer, 600 or 900 ms | 1.91, 4.18 | 1.11, 1.11 |
| Both ways for one producer, 600 or 900 ms | 1.81, 1.67 | 1.17, 1.12 |
| Out of one producer, 900 ms | 1.42 | 1.42 |
| Between all, 600 or 900 ms | 1.40, 2.10 | 1.43, 1.85 (in one run) |

Two followers can still seal in turns beside a slow leader: a peer's step back erases the time of a producer's own last seal from its deadline. With the slow producer leading at the start of the fault,
960 runs had no gap over 1.43 s, so that was left. Ignoring a slow peer's own seal in change 3, against a drift of the schedule, changed no run and was removed: its report is late by at least as much as its seal is early.

The first version applied that rule to every handover. A second review showed that a leader which no gateway reached then kept the lead, and preconfirmed none of 119 calls.
It now applies at the end of a turn, and a leader that resigns only prefers the faster peer.

## After a start

A million seeds on `a0b072d` failed six times. One was the [choice of gateways](breakers-and-gating.md#the-choice-of-gateways-flapped). In the others, all producers had been down.

| Seeds | Cause | Change |
| --- | --- | --- |
| 10302069; later 11267915 and 11302831 | A restarted producer sealed a height that was final elsewhere, so nobody could show it. It then took that seal for seen, or dated the adopted one from a time that it had only assumed. | Without a known time for the previous seal, neither applies. |
| 10653623 | A restarted follower took its first time from a seal whose author stopped 3 ms later. | After a start, only a seal that can have been shown times the schedule. |
| 10614538, 10616853, 10306090 | The only producer lost a provisional seal with its disk, and wrote the same bytes again. Clients saw no new height for 2 s, as with any producer that is behind. | The check counts that seal when its producer shows it, as it did when one byte differed. |

## Options not taken

| Option | Verdict |
| --- | --- |
| Raise the limit, or run fewer devnets at once | Rejected. The early seal happens in the product, and load only exposes it. |
| Keep the schedule when the adopted seal is final and at least as high | Not built. That seal may be old, and its quorum dead. |
| Shorter deadlines | Not built. They leave less room for long links, and the early seals remain. |
| Let a leader take the earliest time that any follower reports | Not built. Followers on slow links date a seal too early on purpose, so the schedule would drift. |
| Seal lost heights in quick succession after a shorter chain wins | Not built. See below. |

## What remains

The check of heights applies to the seeds in which at most one producer is lost. Under all faults, with changes 1 and 2, the greatest height stood still for over 1.5 s in 298 of 12,000 seeds,
beside a producer that had shown it. In the ten that were read, two producers had failed, and a shorter or later chain then won by the parent rules. New seals came
on time, at heights that had been shown before. Sealing those heights in a burst would hide this, but after a long solo chain the burst would last minutes.

## Payments that stalled in the same run

For the 5 s of that cut, only half of the payments were preconfirmed. No check looks at that. The leader was cut 75 ms before its handover. It named its successor to the
gateways, and the successor, which had not heard of it, passed their payments back into the cut. Its takeover then resent nothing, because those payments had been addressed
to the right leader. With Zipf senders, a few lost payments block half of the traffic until the callers time out.

| Option | Verdict |
| --- | --- |
| Record the leader that the next hop names, not the one that the gateway expects | Tried. A gateway that was the later one to learn then skipped a resend. |
| Resend at any takeover if the two disagree | Tried. It missed a leader that was cut just after a completed handover. |
| Resend everything at every takeover | Not built. A solo leader that gains a quorum would get a second of payments again. |
| **A follower counts the peers that it lost just after passing payments to them, and gateways resend when the count changes** | The slowest call of `TestLeaderLossDelaysNoPaymentForLong` went from over a second to 254 ms. |

The count rises at most every 250 ms: with 95% loss into one producer it rose 15 times a second, and doubled the submissions.

A sweep of 17 faults of one producer, at 600 random instants each, then timed every call at the other nodes. Its first 120 instants had found one more stall, of 1.27 s:
a successor that could not receive repeated its last echo, so its round trip seemed to grow, and the others kept waiting for its epoch. Only a new echo counts now.
After that, the slowest call took 396 ms after a kill, a pause or a cut, and about 490 ms when a disk hung or slowed at the handover.
Two more faults were left out of that result. In one, the sweep itself sent payments to the cut producer. The other is **open**: when the leader's links to the gateways dropped messages for 30 to 130 ms,
too briefly to count as silence, the lost payments were still unanswered 3 s later. TCP loses messages only with the connection, so this needs a reset and a quick reconnect; that was not tried on real processes.
A producer that loses one peer link still answers some calls of its own API only at the final block.
