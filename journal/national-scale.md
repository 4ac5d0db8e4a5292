# National scale

**The questions for separate machines.** One machine cannot offer 500,000 payments/s, hold three ledgers of 100 million wallets beside their gateways, or lose power. So three things have never been seen:

1. Which rate lasts for two minutes with 100 million wallets, including snapshots, merges and pruning, and what limits it?
2. At 80% of that rate, what do the leader's loss of power and, with five producers, the loss of a site cost?
3. Does a rolling upgrade at that rate fail a payment?

## Method

- 100 million wallets, Zipf senders, WebSockets, TLS between nodes, fsync on, and a retention of 40 blocks. Each load is one run, without a ramp, from six generators to the light gateways.
- AMD EPYC virtual machines with AVX-512 and a least round trip of 2 ms, through tunnels on the nodes' own cores. An fsync takes under 1 ms.
- A loss of power is a partition of the machine, and then the loss of its processes and of the unsynced writes to its entries. The archive's unsynced writes survived it.
- A machine has 24 GB of free disk, so the opening balances (6 GB) were moved to memory.

## First cluster

bcd831a3 on 199 vCPUs: producers, gateways with a ledger and generators of 8, nine light gateways and three verifiers of 6, and brokers of 3. **The hosts withheld up to 61% of a machine's CPU time,** from about a third of the machines in each run.

| Offered/s | Change | Confirmed/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 400,000, 30 s, cold | | 347,000 | 142 to 180 | miss |
| 360,000, 15 s | | 281,000 | 5,700 to 6,800 | miss |
| 300,000, 12 s, with a ramp | Idle-priority busy loops keep every vCPU awake | 178,000 of 266,000 | 273 to 310 | miss |
| 360,000, 12 s | The gateways' admission window is disabled | 76,000, and a block gap of 1.9 s | miss | miss |
| 240,000, 20 s | | 237,000 | 64 to 80 | 323 to 364 |
| 450,000, 20 s | Two verifiers move to machines of 8 vCPUs, and three gateways with much steal time get no load | 355,000 | 378 to 501 | miss |

- **Wrong guess: that the admission window refuses too early on machines with jitter.** Without it the goodput fell to a quarter. The verifiers were the limit: two of three had half of their CPU time withheld, and the overflow went to the producers.
- **Wrong guess: that the steal time is the latency of waking an idle vCPU, which busy loops would remove.** It fell, but so did the goodput.
- In the last run no loop was over 60% busy on average, and the overload still lasted as long as the load.

| Fault | Rate | Result |
| --- | --- | --- |
| The leader loses power, and returns after 20 s | 200,000/s | No void. Payments were refused for 28 s, because the only follower had 46% of its CPU time withheld and needed 0.8 s to take over. The producer restored its state in 5.5 s. |
| Eleven nodes go back to the rolling base, one at a time, among them all producers | 150,000/s | It took 34 s. A producer was ready after 5.8 to 6.5 s, and its restart refused nothing. The two light gateways' restarts failed 1,500 calls of each generator, which has no balancer and does not avoid a closed connection. |
| Five producers: a site with the leader, another producer, two brokers and a third of the gateways is cut off for 38 s | 180,000/s | A takeover within 0.4 s, and no void. The generators kept using the lost gateways, so their latency says little. Four seconds after the site returned, payments were refused for 6 s. |

**The bench reported missing proofs in three runs.** It asked once during the load, when an overloaded or restarting gateway refused, and again only after it, when the retention had pruned the block. It now repeats the request during the load, and the last run passed every check.

## Second cluster

e9c10fa1, which has [the leader's cheaper parking](leader-loop.md), [the allowance for jitter](overload-under-jitter.md) and [paced deletions](disk-stalls.md), with `ZANZIBAR_PEAK_RATE=500000`. 223 vCPUs: brokers of 3, and all others of 8, with five verifiers (three beside five producers).
**The machines were selected:** a small load measured the steal time of 28, the four worst were given back, and the best became producers. It helped only for minutes. One producer's machine went from 0 to 30%, and another's from 0 to 52%.

| Offered/s | Confirmed/s | p50, ms | p99, ms | Checks |
| --- | --- | --- | --- | --- |
| 500,000, 15 s, cold | 497,000 | 53 to 57 | 887 to miss; 64 to 132 in 8 of one generator's seconds | One block gap of 1.64 s |
| 500,000, 120 s | 372,000 | 6,200 for one generator | miss | Gaps of many seconds; incomplete |
| 380,000, 120 s, while one producer lost 30% of its CPU time | Collapsed from the 10th second | | miss | Not awaited. The producers logged solo seals and void marks. |
| **300,000, 120 s** | **299,800** | 59 to 77 | 1,080 to 1,170; 0.2% were refused, in one episode of 5 s for the generator that was examined | All passed; worst gap 1.23 s |

The generators watched only light gateways, so their block gaps include a gateway's lag. In the first two runs the producers' own views had gaps of up to 2.2 s. Even around the last, single producers logged four of 1.5 to 1.9 s.

**The limit is the leader's outgoing link,** not its loop. At 380,000/s a healthy leader sends about 250 MB/s, and the tunnel saturates near 500 MB/s. Late acks then multiply that traffic: [promise-60](bugs/promise-60-late-acks-multiply-leader-egress.md).
Both runs at 500,000/s went wrong right after the same producer began its turn. Its counters were not sampled then, so the link is inferred for them.
A leader sends each entry three times, so 1,000,000/s would need over 650 MB/s without any resend. That rate was not tried.

In the run of 15 s, the busiest process of each role used these cores and GiB: producer 2.3 and 9.2, broker 0.5 and 0.7, gateway with a ledger 1.7 and 9.3, light gateway 1.8 and 0.8, verifier 2.3 and 0.1.

**The incomplete check.** In the collapse, the generators' copies of the chain fell over 40 blocks behind, and the retention pruned what they lacked. The checker reported 5 million payments of each as not final, because it had only 29 blocks. That run proves nothing about them, either way.
The later runs had a retention of 400 blocks. It costs no disk here, since a producer keeps all blocks since its older snapshot.

| Fault | Rate | Result |
| --- | --- | --- |
| The leader loses power, and returns after 24 s | 240,000/s | No void and no lost payment. A takeover within 0.5 s, a block gap of 1.77 s at the gateways, refusals for 3 s, and normal latency after 5 s. The only follower lost 52% of its CPU time. Twelve seconds after the return the chain collapsed until the load ended, with a gap of 2.9 s. |
| Five producers: the leader's site is cut off for 27 s. The load goes to the other sites' gateways, and the generators watch their producers too. | 180,000/s | **No void and no miss.** The p99 was 1,490 and 649 ms in two seconds, and then as before. Worst gap 1.03 s. The return raised no second above 290 ms. |
| All 25 nodes go back to the rolling base and forward again, behind HAProxy, with HTTP batches of 20 | 25,000/s | No failed payment; p99 913 ms. A producer was ready 3.4 to 9.2 s after its start. The rate was an accident: five generators had signed too slowly. |
| The same, only back | 180,000/s | **It failed.** From the 20th second most payments were refused, until the load ended, and no producer was replaced. Two producers lost 28 and 48% of their CPU time. |

The last run is not explained. It began while the light gateways were due to restart, and the nodes' logs were overwritten before they were fetched. Requests through the balancer timed out to the end, so five generators lacked proofs, and the sixth most of the chain.
No answer contradicted what the other five did fetch.

**A wrong alarm.** A new start from the same bundles never became final. The producers had noticed, by their vote notes, that their disks were older than their votes, as they should.

## Disks

A producer wrote 150 bytes of blocks and 65 of index for each payment. Its first snapshot, of 6 GB, came after about 40 million payments and took 47 s, and no block was deleted before it.
So two minutes at 500,000/s need 13 GB, beside 6 GB of opening balances and two snapshots.
