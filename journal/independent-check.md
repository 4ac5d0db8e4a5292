# Independent check

The four audits here are by models that did not write the code. The first two each wrote a client, recorder and checker on go-ethereum and
gorilla/websocket. The third and [the fourth](#the-fourth-audit), whose result stands, read and extended those of the second. None used the product's `bench`,
`checker` or `client` packages. That code is not in the repository.
The verdict for each promise is in [the last section](#verdict-of-the-fourth-audit).

## Method on separate machines

Twenty virtual machines on shared hosts: producers with 8 vCPUs, gateways with 2, brokers with 1, and 2 million wallets. The network ran
through tunnels on the nodes' own cores. The round trip and the fsync cost were not measured again, so no time here is a performance figure.

**Load.** One more machine sent Poisson arrivals, open loop, to random gateways and producers. Receivers were Zipf, and a tenth of the payments
came from 100 busy wallets with pipelined nonces. Of the payments, 0.5% had a conflicting twin, 0.5% went to two nodes at once and 0.1% were
unfunded. Every 47 s, 64 had 120 KiB. Half of the refused ones were dropped, and the rest sent again up to three times. An accepted payment was never
sent again before it was final, so the client could not help promise 4.

**Record.** Every answer to a payment; the status, receipt, nonce and proof of 100 payments a second, from random nodes; 100 heights a second; three
to five `sequence` readers and one `payments` reader that resumed by cursor on random gateways; and void marks from every node. An agent on each
machine reported its node's state and heights every 25 ms, and which machines it could hear. Afterwards the chain was read again from block 1.

**Faults.** Two independent random schedules overlapped. One killed, stopped and paused processes, filled, wiped, corrupted and rolled back disks,
and stepped clocks by up to an hour. The other cut power, which drops unsynced writes, destroyed machines, and set partitions, loss of up to 30%,
delay and disks of 20 operations a second. A producer's disk was lost only while both peers were voting. This is far denser than any real outage:
all three producers were down several times in each run.

**The checker can fail.** Ten corruptions of a passing record were each reported: hidden seals, three brokers marked down, a gateway marked cut, a moved
preconfirmation, a dropped payment, a repeated one, a refusal of a sealed one, a null receipt, a changed reader block and a changed balance.

| Commit | Payments/s | Seconds | Accepted | Worst gap, s | Voided answers | Slowest void, s | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| de3c3e5 | 3,000 | 200 | 581,226 | 1.19 | 850 | 0.38 | |
| de3c3e5 | 50,000 | 400 | 12,862,514 | 1.66 | 0 | | B1 to B4 |
| 602452c | 3,000 | 480 | 1,322,955 | 1.495 | 2,711 | 0.87 | |
| f2c34dd | 50,000 | 420 | 18,910,861 | 4.22 | 27,572 | 4.75 | B4 to B6 |
| cd9ad7e | 3,000 | 540 | 1,392,153 | 1.24 | 0 | | B7 |
| 6eaa13c | 50,000 | 420 | 18,724,702 | 1.32 | 0 | | B7, B8 |
| 41d8dbf | 50,000 | 420 | 18,718,592 | 1.40 | 0 | | B7 |
| d6e8c57 | 3,000 | 540 | 1,262,199 | 1.41 | 2,157 | 0.63 | B7 |
| a108ad9 | 50,000 | 420 | 16,610,683 | 2.84 | 55,714 | 5.31 | C1 to C3, B9 |
| a108ad9 | 3,000 | 1,380 | 3,918,695 | 1.43 | 11,856 | 8.88 | C4, C5, B9 |

A gap is the time without a new `sealedHeight` during which some producer was up throughout, to about 40 ms. A producer is up from one interval after
its first answer. A solo seal below the greatest height counts. A voided position is counted once for each answer or event that promised it.

## Findings of the second audit

B1 to B5 showed only at 50,000 payments/s. C1 to C5 are from a108ad9, its last commit.

| # | Finding | State |
| --- | --- | --- |
| B1 | **Promise 4.** After a solo chain was abandoned, 13,900 accepted payments had no outcome seen in 30 s, and 130 had none after 395 s. Each restart resubmitted every stored batch, final ones too. | Fixed in 323e6dc: [resubmission.md](resubmission.md) |
| B2 | **Wrong outcome.** Valid accepted payments were rejected as "nonce too high" while their predecessors waited in that queue: 10,319 of 11,606 sampled rejections. | Fixed with B1; none since |
| B3 | After one long fault the cluster stayed overloaded for the remaining 300 s, and refused 25 to 45% of the calls. | Fixed with B1; not seen since |
| B4 | **Promise 1.** Six gaps of 1.50 to 1.66 s. Sealer steps of 100 to 430 ms, after a catch-up or a replaced chain, looked like a dead leader and caused more takeovers. | Reduced by d7e36ef and a561b40: none in the next two runs at that rate. Long steps remain: see C1. |
| B5 | **Promises 1 and 3.** With both peers killed and all gateways paused, a solo producer's API showed no block for 4.2 s, until the gateways returned. Its void mark took 4.75 s. Its embedded gateway waited for a committed entry that nobody in reach had. | Fixed in 80aef1c; not seen since |
| B6 | 22 conflicting twins that a solo producer had accepted were never rejected: its disk was rolled back 7 s after the partition healed. | Outside the fault model; the limit is now documented |
| B7 | The final outcome of a payment in an abandoned solo block can take over 30 s: 91 s across a partition of 90 s, and 31 to 50 s when producers also restarted. Meanwhile the other side answers `unknown`. | Documented limit; see E1 |
| B8 | A producer with a slow disk and then 200 ms of delay stayed 10 blocks behind. When its peers were paused, it sealed from its own height. | Documented limit |
| B9 | A solo side answers `accepted`, `provisional` or `void` for a payment that is final on the other side. At 3,000/s on a108ad9, a few more `accepted` answers followed a `final`; the one shown came from a producer just resumed from a pause. | `accepted` is fixed in fb168bf; the rest is a documented limit |
| B10 | `eth_blockNumber` went back by one between two nodes, at most twice in 40,000 reads, and never later than 300 ms after that block was final. | Within the documented 250 ms of a view |
| C1 | **Promise 1.** No node showed a new block for 2.84 s; the leader's own log says 2.36 s. Part of a solo chain of 8 blocks was replaced while the third producer restarted. Steps of the embedded gateways took 0.66 and 1.52 s, and one of a sealer 0.83 s. The seals may have been on time, but no client could see them. | Fixed in 1409a54: [chain-replacement.md](chain-replacement.md). Shorter steps remain: see D6. |
| C2 | **Promise 3.** A void was visible 5.31 s after its first preconfirmation, and 5.0 s after the crash. The survivor had just restarted and lacked two seals when both peers were killed and all gateways were paused for 4.2 s. Its mark was two blocks too early to cover those positions. The right one came 0.6 s after the gateways resumed, so a longer outage would delay it further. | Fixed in 01d34a7; no void has taken over 2.1 s since |
| C3 | **Promise 4, but for the provisional seal.** 939 payments of abandoned solo blocks had no final outcome after 30 s. The two that were traced were conflicting twins. They stayed `accepted` for 30 s beside a working quorum, and then their producer restarted five times, each time from the same cursor. The rejection came after more than 95 s and less than 242 s. | Fixed in 45f7c0b and f8a1250: [resubmission.md](resubmission.md) |
| C4 | **Promise 3, at 3,000/s.** A void of 412 answers was visible only after 8.9 s, when the peers returned. The survivor had been paused when both peers and all gateways were killed. Its log shows the right mark sealed after 0.3 s, but `zanzibar_getVoids`, polled on every node for the last 30 blocks, did not return it. The survivor had been wiped 31 s earlier, so it probably lacked part of that range and refused the whole call. Failed polls were not recorded, so that is a guess. | The third audit recorded such refusals from a solo leader, with a slow disk and no wipe. Fixed in 6e8ed20 and c4315c0: [proof-retention.md](proof-retention.md) |
| C5 | B6 again: 27 payments that a solo producer had accepted got no outcome, because its disk was rolled back as the partition healed. The five that were traced were conflicting twins. | Outside the fault model; see F6 |

The checker itself was wrong three times. It took the quorum's seals below an abandoned solo height for a gap. It missed a gap that ended with the
producer's death, which was B5's second case. And 641 answers looked stale because the agent's pings were late on a busy machine: they vanished when the
tolerance after the answer rose from 30 to 60 ms, and the agent has had priority since. The rules did not change during the runs on a108ad9.

## The third audit

It used the same machine sizes, load and faults, and one more machine for readers. The least round trip was 2 ms, and the fsync cost was not measured.
It ran on the newest commit while the findings were being fixed, with a new seed each time, and then for 30 minutes on 4a4f163.

**Added to the record and the checker.**

- Every failed poll of `zanzibar_getVoids`, with its error. A mark now counts for a void only if it was still returned after the preconfirmation.
  That became necessary when every solo block got a mark.
- The blocks at `/provisional`, from each producer and from a reader. A preconfirmation that one of them contradicts must be honored or marked
  within 5 s, or within 0.3 s of that block's being seen. On 4a4f163 that held for all 1.28 million such preconfirmations; 79,557 were honored with no mark.
- The time to `final` or `rejected`, where a provisional seal does not count. From f193d9e on, every conflicting twin that is open after 20 s is polled.
- Heartbeats, on a loopback subscription to each gateway.
- At 3,000 payments/s, every 4 minutes, 400 readers start 90 blocks behind, and 20 of them stall for 20 s. All 1,600 got the same blocks with no gap or repeat.
- The hash and `mixHash` of 150 headers a run, and the transaction and receipt roots of 3 to 15 blocks of up to 10,000 payments.

Fourteen corruptions of the last record were each reported: the ten above, a hidden heartbeat, a refused poll, a contradicting provisional block and a late outcome.

**Faults.** Process faults came every 8 s on average at 50,000/s and every 5 to 5.5 s at 3,000/s, and network, disk-speed and power faults every 12 to 14 s.
Two cases were added because they had found something: a disk of 20 operations a second under a producer that is left alone, and an empty producer that
starts while both peers are down. One was removed: a producer that has sealed alone loses its disk only after 12 s of finality beside both peers.
An earlier loss is C5, which is outside the fault model. With a shorter guard, 1,148 payments that only that disk held were lost on c4315c0.
At 50,000/s, 12 to 17% of the payments of the final runs were refused, and the p99 of a preconfirmation was over 2 s.

| Commit | Payments/s | Seconds | Accepted | Worst gap, s | Voided answers | Slowest void, s | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 049cfb2 | 50,000 | 330 | 14,074,729 | 5.66 | 0 | | D1, C2 to C4, B8 |
| 1409a54 | 50,000 | 400 | 18,885,965 | 1.45 | 4,428 | 2.08 | C3 |
| 2bfdfc7 | 50,000 | 400 | 17,742,115 | 1.65 | 3,168 | 0.70 | D2 |
| c4315c0 | 50,000 | 400 | 17,245,175 | 4.01 | 101,438 | 0.95 | D1, B8, C5 |
| 88140f4 | 3,000 | 420 | 1,162,974 | 1.24 | 0 | | D7 |
| 92251e1 | 50,000 | 420 | 16,736,699 | 1.52 | 16,486 | 1.90 | D3 |
| f193d9e | 50,000 | 450 | 17,741,775 | 1.38 | 0 | | |
| e7b8edf | 50,000 | 450 | 20,451,801 | 5.39 | 0 | | D4, D5, B7 |
| e7b8edf | 50,000 | 450 | 18,982,867 | 1.32 | 0 | | |
| 4a4f163, final | 50,000 | 450 | 18,397,416 | 1.34 | 11,438 | 0.87 | B8, B9, D8, D9 |
| 4a4f163, final | 50,000 | 450 | 19,426,282 | 1.56 | 87,527 | 0.93 | D6, B9, D8 to D10 |
| 4a4f163, final | 3,000 | 900 | 2,576,020 | 1.45 | 0 | | B9, D8, D9 |

No process exited by itself in any run. No void occurred at 3,000/s, so the 5 s were measured only at 50,000/s.

| # | Finding | State |
| --- | --- | --- |
| D1 | **Promise 1.** With a disk of 20 operations a second, a solo producer kept sealing, but no node showed a block for 5.7 s, and in another run for 4.0 s. | Fixed in 88140f4: [seal-visibility.md](seal-visibility.md). Not seen since. |
| D2 | **Promise 1.** 1.65 s. The leader handed over to a producer that had just been paused. The auditor guessed that the deadline restarted; in fact the block was sealed, and nobody led to show it. | Fixed in 88140f4 |
| D3 | **Promise 1.** 1.515 s. A solo producer sealed one height twice, and timed the next block from the second seal. | Fixed in 66f531a |
| D4 | **Promise 1.** 5.4 s. A replaced producer started while both peers were down, so it replayed the chain from block 0. When it was left alone again, its sealer was six blocks behind its own gateway, so nothing showed its seals. | Fixed in 8317cc2. Repeated once on 4a4f163: its seals were shown, 35 blocks below the greatest height, which stood still for 8 s (B8). |
| D5 | **Wrong answer.** That producer gave a null proof for payments that were final in blocks that it had not reached. | Fixed in 8317cc2; not seen in that repeat |
| D6 | A solo producer's own API showed two blocks 1.561 s apart; its log says 1.539 s. It was resubmitting 654 batches and serving a peer's catch-up, and one step of its embedded gateway took 577 ms. Gateways showed those blocks 1.07 s apart, so the seal was on time. The checker reports a violation, because it counts a seal below the greatest height only on its producer's API. It was not changed. | Fixed in 21c3367 and 25e424e: [view-lag.md](view-lag.md). The fourth audit's gaps had other causes. |
| D7 | A producer that resumed from a pause answered `provisional` for 13 final payments, while the other two had a quorum. | Fixed in c4bbe52; not seen since |
| D8 | 43 requests gave a null proof for a final, preconfirmed payment. 33 were preconfirmed just before a power loss of every node. For 10, all gateways and two producers were killed, and the solo third 4 to 7 s later, before the block was final. | Documented limit |
| D9 | 3,841 of 155,358 polls of `zanzibar_getVoids` got an error, nearly all "stale view" from a node that had heard no leader for 500 ms. For 18, the node could not get the history. No void was late because of them. | Not a broken promise; ask another node. Still seen in every run. |
| D10 | One conflicting twin that a solo producer had accepted was first seen rejected after 32 s. Polls began at 20 s, and all failed until then, while that producer was down and then every node lost power. | Undecided for good, because that chain is gone. The fourth audit times every rejection. |

The new checks were wrong three times. A null proof counted although it came before any preconfirmation. A provisional block counted as a contradiction
for 9 s, although it was replaced after 0.3 s by one that honored the payments. And five corruptions went unreported on a record that began late; they were
reported once they were placed where it had traffic. The rules did not change during the final runs.

The product's simulator ran beside the audit, on 96 more cores:

| Commit | First seed | Seeds | Failures |
| --- | --- | --- | --- |
| 88140f4 | 1 | 1,000,000 | 73 gaps of just over 1.5 s, and 3 of promise 2: a broker acknowledged an entry that was not on its disk |
| f193d9e | 1,000,001 | 723,490 | 1 gap |
| e7b8edf | 2,000,001 | 1,000,000 | 4 gaps |
| 8317cc2 | 3,000,001 | 229,145 | None |
| 4a4f163 | 4,000,001 | 1,000,000 | None. The 81 seeds that failed before pass too. |

The audit on machines did not find that durability bug, because it reads no broker's disk.

## The fourth audit

It used the machines, load and faults of the third. The least round trip was 2 ms, and an fdatasync of 4 KiB took 0.6 ms (median of 100, on one producer).
It ran on the newest commit while its findings were being fixed, with a new seed each time, and last on b1a712b.

**Added to the record.** After the load, the producers' block files are parsed by [their documented format](../docs/formats/storage.md). That gives the block of every
rejection notice, so a rejection has a time even if every poll failed: 47 of the 1,710 rejections of the first run would have been undecided, like D10. The checker also
requires a notice for each `rejected` answer and none for a final payment. For a payment whose final outcome took over 30 s, it looks for the provisional block that held it.

**Added faults.**

- A one-way partition drops TCP's acknowledgements too, so the producer that is cut off soon hears nothing either. A new fault drops only its TCP payload to its peers, for 5 to 14 s,
  about once a minute. Half of these last 1.3 of every 1.6 s, because a link closes after 2.5 s of silence.
- From 5ed4f0c on, one producer's links to both peers get a round trip of 450 to 1,800 ms, for 11 to 24 s.
- No void became final in the first six checked runs. So from the second run on 9a6b6ac, about every 90 s a producer loses its input, and both peers and all gateways are killed 150 to 450 ms later.

| Commit | Payments/s | Seconds | Accepted | Worst gap, s | Slowest final outcome, s | Voided answers | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12b18e2 | 50,000 | 420 | 16,880,315 | 1.37 | 46 | 0 | E1, E2 |
| a0b072d | 50,000 | 460 | 16,436,182 | 1.38 | 53 | 0 | E1 |
| 5ed4f0c | 50,000 | 460 | 15,976,433 | 1.62 | 149 | 0 | F1 to F4 |
| 5ed4f0c | 50,000 | 460 | 17,850,858 | 2.76 | 69; 43 had none | 0 | F1, F5, F6 |
| 5738bf0 | 50,000 | 460 | 19,083,216 | 1.38 | 60 | 0 | E1 |
| 9a6b6ac | 50,000 | 460 | 18,282,975 | 1.32 | 27 | 0 | |
| 9a6b6ac | 50,000 | 460 | 17,434,371 | 1.40 | 50 | 30,599, marked in 0.95 s | E1, F4 |
| **b1a712b, final** | 50,000 | 450 | 16,557,405 | 1.26 | Unchecked after 209 s | Unchecked after 209 s | G1 |
| **b1a712b, final** | 50,000 | 450 | 17,673,557 | 1.53 | 39 | 0 | G2, E1 |
| **b1a712b, final** | 3,000 | 900 | No verdict | | | | G3 |

Four more runs were stopped for a newer commit, and have no verdict: a0b072d after 385 s, e0d3f35 after about 200 s, a74af56 after about 50 s, and 9a6b6ac at 3,000/s after 410 s.
The first could have finished, but the auditor wrongly believed that it had started badly. A run to make up for the unchecked parts on b1a712b did not start, and no time remained for another.
A broker exited twice in one run, because it started with an empty, full disk and could not create its directory. No other process exited by itself.

| # | Finding | State |
| --- | --- | --- |
| E1 | B7 again, in most runs at 50,000/s. A payment is sealed provisionally in time, and is final or rejected only after 30 s. Either no two voters were in touch, or the only producer that held it was cut off, down or behind. That includes payments that a quorum accepted or preconfirmed in its last open block. For those the checker reports "no outcome in 30 s", because it did not count provisional blocks; it was not changed. | **Open**, as a documented limit |
| E2 | The documented body of a stored block lacked one level of list. | Fixed in a0b072d |
| F1 | Two producers returned to a solo chain of 20 blocks, and nothing became final for 15 s, with every link healthy. Their copy was no faster than the chain grew. | Fixed in 20dec3e: [takeover-under-load.md](takeover-under-load.md) |
| F2, F3 | **Promise 1.** 1.616 and 1.512 s. The survivor went solo only at its deadline, and its open and seal took over 100 ms. | Fixed in e0d3f35; not seen since |
| F4 | A producer that was 30 blocks behind gained about one block a second on the chain. On links of 1.4 s it went solo every 1.4 s and accepted payments on its old chain. It alone held payments that got their outcome after up to 149 s. | **Open** |
| F5 | **Promise 1.** 2.76 s, and 3.5 s until a new seal. A follower had copied 18 solo blocks when both peers were killed. One step took 1.4 s, and then its API replayed them for 0.9 s. | The step is fixed in a74af56. The replay is **open**; no such gap was seen since. |
| F6 | **Promise 4.** 43 payments of a solo producer never got an outcome; the four that were traced were conflicting twins. Its disk was wiped 13 s after it began to resubmit them. A peer held at least the start of that chain, and how much is not known. | Probably C5. The rig now waits until `zanzibar_producer_unresolved_batches` is 0. |
| G1 | **A final block was lost from every history.** One producer was replaced. A second had that block corrupted 108 s later, and noticed only when it read it, after 138 s. The third was wiped while the first was still downloading. The state was intact and the chain went on, but no reader could pass that block. So the checker had 213 blocks, and reported all later payments as lost. | The runbook forbids that wipe, and the rig now waits until `zanzibar_producer_missing_blocks` is 0. **Open**: nothing scans stored blocks for corruption. |
| G2 | The checker reports a gap of 1.532 s. Both peers were killed while a producer replaced its solo chain. Its API showed 181, a peer's provisional 183, its own new 182, and 183 after 1.17 s more. The checker counts a seal below the greatest height only if the height rose by one, so it missed 182. It was not changed. | The seals were on time, but the height went back, and 184 came 3.1 s after the first 183 |
| G3 | At 764 s of the run at 3,000/s, two postponed disk faults hit two producers 0.18 s apart, because the rig's guard accepts pings of 400 ms. Both disks were marked, so only provisional blocks followed. The auditor then stopped the nodes too early, and the recorder had not saved its record by the deadline. Only the result of the 1,200 readers that caught up is known: no gap or repeat. | The rig's error; the product behaved as documented |

The checker was wrong once. It reported a stale preconfirmation whose call spanned a power loss, from the pings of the new boot only; it now uses both boots.
The recorder missed provisional blocks that replaced longer ones, and was fixed. Before and just after that, 145 and 59 late payments were seen in no provisional block, so their seal is unverified.
In the runs on 5ed4f0c, the client's own polls overloaded it, and it skipped 1.8 million and 238,000 payments; later runs skipped at most 16,400.
Seven corruptions were each reported: three of the rejection notices in the first record, and hidden seals, a cut gateway, a moved preconfirmation and a dropped payment in the last complete one.

| Simulator on | First seed | Seeds | Failures |
| --- | --- | --- | --- |
| a0b072d | 10,000,001 | 1,000,000 | 6: five gaps in shown seals, and a flapping choice of log gateway |
| 5ed4f0c | 11,000,001 | 1,000,000 | 2 gaps in shown seals |
| 5738bf0 | 12,000,001 | 971,753 | 1 stale barrier read |
| e0d3f35 | 13,000,001 | 307,337 | None |
| 9a6b6ac | 15,000,001 | 1,000,000 | 4: an ack before the disk held the entry, a stale barrier read, a gap, and a recovery that the simulator's own delay prevented |
| **b1a712b** | 16,000,001 | 1,000,000 | **2, open.** The 13 seeds that failed before pass. |

Both open seeds are gaps of over 1.5 s. In 16679924, a restarted producer with a slow disk seals alone, and steps down before it shows that seal. In 16857399, a producer resumes
from a pause, adopts a dead peer's solo seal 1.07 s later, and does not seal the next block at once.

The authors changed two checks of the simulator, and the auditor reviewed both.

- 4b95eb1 counts a seal that a producer lost with its disk and wrote again, byte for byte. Strictly, more runs pass. But the old check already passed the same case when one byte differed,
  and the new one counts it once, when that producer shows it. It still failed two seeds whose seal was written and not shown. Accepted.
- 98bb6ce extends the recovery timeout to 1 s after the last delayed message. In seed 15262800, three faults added up to 16.7 s on one link, so no node could have met 15 s.
  It takes the latest message on any link, also one that recovery does not need. Accepted.

## The first audit, on loopback

It ran about 1,000 payments/s for 25 minutes on the devnet, up to bc2c2cc, and also tested the contract case by case: the flags and fault actions of the devnet,
28 valid and invalid payments, batches, each column of the fault table, cursors and their expiry, heartbeats and ethclient. Those cases were not repeated.

| # | Finding | State |
| --- | --- | --- |
| A3 | A solo producer answered `unknown` and a null proof for payments that were preconfirmed or final. | Fixed: both need a quorum barrier. No `unknown` followed a confirmation in any run above. |
| A4 | The proof of a preconfirmed payment could be lost with the leader. | Fixed in 2bfdfc7, unless all producers and gateways stop. On a108ad9, 26 of about 27,000 answered requests at 50,000/s, and 37 of about 132,000 at 3,000/s, gave null for a final, preconfirmed payment. |
| A11 | A solo producer sealed 1 s early, and the greatest height then stood still for 1.95 s. | Fixed, with `TestSurvivorDoesNotSealEarlyAfterAnUntimedSeal`. The first fix also advanced the estimate across chains, which gave 1.518 s on one simulator seed in 30,000. |
| A10 | A gap of 1.52 s at a load average of 150, with a step of 551 ms. | The same kind as B4 |
| A9 | 98 payments were lost when the solo producer that accepted them was wiped. | Documented limit |
| A6 | After all producers were down, one that started alone first sealed after 1.8 s. | Shortened: [fault-recovery.md](fault-recovery.md). Not measured by this audit. |
| A7 | Preconfirmations resumed 686 ms after all brokers restarted. A leader cut from all gateways kept its turn. | The second is fixed. The first still misses 500 ms from the start of the processes: [fault-recovery.md](fault-recovery.md). |
| A1 | A producer that is cut from its peers and follows through the log answers payments with -32005. | Changed in c72d99c; not checked as a case of its own |
| A2, A5 | A fee cap above the balance is accepted. A solo producer's payment is `unknown` across a partition. | Documented |
| A8 | `--alloc` refused a numbered wallet. A flood of unknown hashes made old receipts unavailable. | Changed by the authors; not checked again |

## Not checked

On b1a712b, no run at 3,000 payments/s has a verdict, and no void was timed.
Brokers' disks were not read: promise 2 rests on signatures, outages and power losses. Also not checked: a gateway that lies or keeps answering producers
from a frozen window, whether a gateway had a fresh source during a late heartbeat, 400 readers at 50,000 payments/s, recovery times, twice the capacity,
a duplicate producer key, two lost producer disks, the loss of a solo producer's disk, retention, torn 4 KiB writes, state roots, stock clients and the SDK.

## Verdict of the fourth audit

A model that did not write the code checked commit `b1a712b` with its own client, recorder and checker, on 20 separate machines. Faults overlapped at random:
kills, pauses, power loss (also of every node), replaced machines, empty, old, corrupt, slow and full disks, one-way and partial partitions, slow links, packet loss and clock steps.
[The section above](#the-fourth-audit) has the method, every run, the findings and what was not checked.

**The audit of this commit is incomplete.** Twice its faults went beyond the [limits on lost disks](../docs/guarantees.md#lost-and-old-disks).

- At 50,000 payments/s it ran for 15 minutes. In one of the two runs, a final block was lost from every producer's history, so the last 4 minutes could not be compared with the chain.
- At 3,000 payments/s it ran for 15 minutes and has **no verdict**: two disks were lost at once, and the record was not saved. The last checked run at that rate was on `4a4f163`, and passed.

| Promise | 50,000 payments/s |
| --- | --- |
| 1. Schedule | **The checker reports one gap of 1.53 s.** The trace shows a seal inside it that took the height back from 183 to 182, which the checker does not count; with it, the gap is 1.17 s. The next worst was 1.47 s. |
| 2. Durable | Held. All 50,819 sampled proofs verified. None of 1.4 million calls was preconfirmed with under three brokers. |
| 3. Honored or void | Held in the complete run: all 11.2 million preconfirmations were honored, so no void was timed. On `9a6b6ac`, a void of 30,599 was visible after 0.95 s. |
| 4. One outcome | Held in the complete run, by provisional seals. None of 17.7 million accepted payments was lost or sealed twice. **67,632 were final only after 30 to 39 s**, for lack of a quorum; each was sealed provisionally within 5.4 s. On earlier commits, final outcomes took up to 149 s. |
| 5. No frozen view | Held, in 2.6 million calls to gateways that heard no majority of the brokers. |
| Other answers | In the complete run: no wrong final receipt, balance, nonce or block, no false null receipt, no refused payment sealed, and no gap or repeat for a reader. |

These were seen too. Only the limits in the guarantees, and that of the [heartbeats](../docs/reader-api.md#cursors-and-heartbeats), excuse them:

| Seen in both runs together | Count |
| --- | --- |
| Seals below the greatest height | 131 |
| A null proof for a final, preconfirmed payment. Where traced, all gateways and at least two producers had stopped. | 27 |
| `provisional` or `void` from a solo side, after another node had said `final` | 275 |
| `unknown` for an accepted payment | 644 |
| A heartbeat after 0.5 to 1.3 s | 129 of 37,012 |
| `zanzibar_getVoids` refused by a producer that named itself the leader | 33 of 90,452 polls of all nodes |
