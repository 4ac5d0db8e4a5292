# Independent check

Both audits here are by models that did not write the code. Each wrote its own client, recorder and checker on go-ethereum and
gorilla/websocket, and used none of the product's `bench`, `checker` or `client` packages. That code is not in the repository.
The verdict for each promise is in [docs/guarantees.md](../docs/guarantees.md#audit).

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
| **a108ad9, final** | 50,000 | 420 | 16,610,683 | 2.84 | 55,714 | 5.31 | C1 to C3, B9 |
| **a108ad9, final** | 3,000 | 1,380 | 3,918,695 | 1.43 | 11,856 | 8.88 | C4, C5, B9 |

A gap is the time without a new `sealedHeight` during which some producer was up throughout, to about 40 ms. A producer is up from one interval after
its first answer. A solo seal below the greatest height counts. A voided position is counted once for each answer or event that promised it.

## Findings

B1 to B5 showed only at 50,000 payments/s. C1 to C5 are from the final commit, and no code has been audited since: not the fixes efb7ee5, 70b6043 and 8442c84.

| # | Finding | State |
| --- | --- | --- |
| B1 | **Promise 4.** After a solo chain was abandoned, 13,900 accepted payments had no outcome seen in 30 s, and 130 had none after 395 s. Each restart resubmitted every stored batch, final ones too. | Fixed in 323e6dc: [resubmission.md](resubmission.md) |
| B2 | **Wrong outcome.** Valid accepted payments were rejected as "nonce too high" while their predecessors waited in that queue: 10,319 of 11,606 sampled rejections. | Fixed with B1; none since |
| B3 | After one long fault the cluster stayed overloaded for the remaining 300 s, and refused 25 to 45% of the calls. | Fixed with B1; not seen since |
| B4 | **Promise 1.** Six gaps of 1.50 to 1.66 s. Sealer steps of 100 to 430 ms, after a catch-up or a replaced chain, looked like a dead leader and caused more takeovers. | Reduced by d7e36ef and a561b40: none in the next two runs at that rate. Long steps remain: see C1. |
| B5 | **Promises 1 and 3.** With both peers killed and all gateways paused, a solo producer's API showed no block for 4.2 s, until the gateways returned. Its void mark took 4.75 s. Its embedded gateway waited for a committed entry that nobody in reach had. | Fixed in 80aef1c; not seen since |
| B6 | 22 conflicting twins that a solo producer had accepted were never rejected: its disk was rolled back 7 s after the partition healed. | Outside the fault model; the limit is now documented |
| B7 | The final outcome of a payment in an abandoned solo block can take over 30 s: 91 s across a partition of 90 s, and 31 to 50 s when producers also restarted. Meanwhile the other side answers `unknown`. | Documented limit |
| B8 | A producer with a slow disk and then 200 ms of delay stayed 10 blocks behind. When its peers were paused, it sealed from its own height. | Documented limit |
| B9 | A solo side answers `accepted`, `provisional` or `void` for a payment that is final on the other side. At 3,000/s on the final commit, a few more `accepted` answers followed a `final`; the one shown came from a producer just resumed from a pause. | Documented limit |
| B10 | `eth_blockNumber` went back by one between two nodes, at most twice in 40,000 reads, and never later than 300 ms after that block was final. | Within the documented 250 ms of a view |
| C1 | **Promise 1.** No node showed a new block for 2.84 s; the leader's own log says 2.36 s. Part of a solo chain of 8 blocks was replaced while the third producer restarted. Steps of the embedded gateways took 0.66 and 1.52 s, and one of a sealer 0.83 s. The seals may have been on time, but no client could see them. | **Open** |
| C2 | **Promise 3.** A void was visible 5.31 s after its first preconfirmation, and 5.0 s after the crash. The survivor had just restarted and lacked two seals when both peers were killed and all gateways were paused for 4.2 s. Its mark was two blocks too early to cover those positions. The right one came 0.6 s after the gateways resumed, so a longer outage would delay it further. | **Open** |
| C3 | **Promise 4, but for the provisional seal.** 939 payments of abandoned solo blocks had no final outcome after 30 s. The two that were traced were conflicting twins. They stayed `accepted` for 30 s beside a working quorum, and then their producer restarted five times, each time from the same cursor. The rejection came after more than 95 s and less than 242 s. | **Open** |
| C4 | **Promise 3, at 3,000/s.** A void of 412 answers was visible only after 8.9 s, when the peers returned. The survivor had been paused when both peers and all gateways were killed. Its log shows the right mark sealed after 0.3 s, but `zanzibar_getVoids`, polled on every node for the last 30 blocks, did not return it. The survivor had been wiped 31 s earlier, so it probably lacked part of that range and refused the whole call. Failed polls were not recorded, so that is a guess. | **Open** |
| C5 | B6 again: 27 payments that a solo producer had accepted got no outcome, because its disk was rolled back as the partition healed. The five that were traced were conflicting twins. | Outside the fault model |

The checker itself was wrong three times. It took the quorum's seals below an abandoned solo height for a gap. It missed a gap that ended with the
producer's death, which was B5's second case. And 641 answers looked stale because the agent's pings were late on a busy machine: they vanished when the
tolerance after the answer rose from 30 to 60 ms, and the agent has had priority since. The rules did not change during the final runs.

## The earlier audit, on loopback

It ran about 1,000 payments/s for 25 minutes on the devnet, up to bc2c2cc, and also tested the contract case by case: the flags and fault actions of the devnet,
28 valid and invalid payments, batches, each column of the fault table, cursors and their expiry, heartbeats and ethclient. Those cases were not repeated.

| # | Finding | State |
| --- | --- | --- |
| A3 | A solo producer answered `unknown` and a null proof for payments that were preconfirmed or final. | Fixed: both need a quorum barrier. No `unknown` followed a confirmation in any run above. |
| A4 | The proof of a preconfirmed payment could be lost with the leader. | Partly fixed, and documented. On the final commit, 26 of about 27,000 answered requests at 50,000/s, and 37 of about 132,000 at 3,000/s, gave null for a final, preconfirmed payment. |
| A11 | A solo producer sealed 1 s early, and the greatest height then stood still for 1.95 s. | Fixed, with `TestSurvivorDoesNotSealEarlyAfterAnUntimedSeal`. The first fix also advanced the estimate across chains, which gave 1.518 s on one simulator seed in 30,000. |
| A10 | A gap of 1.52 s at a load average of 150, with a step of 551 ms. | The same kind as B4 |
| A9 | 98 payments were lost when the solo producer that accepted them was wiped. | Documented limit |
| A6 | After all producers were down, one that started alone first sealed after 1.8 s. | Shortened: [fault-recovery.md](fault-recovery.md). Not measured by this audit. |
| A7 | Preconfirmations resumed 686 ms after all brokers restarted. A leader cut from all gateways kept its turn. | The second is fixed. The first still misses 500 ms from the start of the processes: [fault-recovery.md](fault-recovery.md). |
| A1 | A producer that is cut from its peers and follows through the log answers payments with -32005. | Documented; differs from the contract |
| A2, A5 | A fee cap above the balance is accepted. A solo producer's payment is `unknown` across a partition. | Documented |
| A8 | `--alloc` refused a numbered wallet. A flood of unknown hashes made old receipts unavailable. | Changed by the authors; not checked again |

## Not checked

Brokers' disks were not read: promise 2 rests on signatures, outages and power losses. Provisional blocks were checked for continuity, not against
preconfirmations. Also not checked: a gateway that lies or keeps answering producers from a frozen window, 400 readers at once, stalled readers, heartbeat
periods, recovery times, twice the capacity, a duplicate producer key, two lost producer disks, retention, torn 4 KiB writes, header roots, stock clients
and the SDK.
