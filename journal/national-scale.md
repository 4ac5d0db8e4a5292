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
