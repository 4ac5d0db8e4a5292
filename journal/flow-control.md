# Flow control: a late answer is not a lost one

**Problem.** With one limited link for each node, df36867a collapsed at the brief's own load, and stayed collapsed after the cause had ended: promise-60, promise-65, promise-66 and crash-51. Every timeout took a queue for a loss, and its copy lengthened that queue. Loopback has no bandwidth limit, so no test had seen it.

**Rule.** Lateness may change where bytes go, but adds at most a fixed share to them. `internal/base/flow` holds the shared parts. No link rate is configured.

## What was built

| Step | Change | Where |
| --- | --- | --- |
| 0 | Each simulated node has an outgoing link, which its connections share in segments of 64 KiB. Seeds from 10^13 load it, disturb it once, and require 90% of the goodput 5 s later. | `simulator/bandwidth.go`, `congestion.go` |
| A | Hedges and resends each have a token bucket: 10% of the new bytes plus 64 KiB/s, saved for 4 s. An entry needs none if a later read on the same link shows that the brokers lack it. A resend waits until the acks stand still, takes one gateway, and stops when the acks of the originals arrive. No copy is sent while the peers are late too. Without a budget, single copies alternate between the two gateways. | `logclient/resend.go`, `hedge.go` |
| B | A source has one fetch at a time, which is repeated only after the answer to a later probe or status, or after 1 s. Further sources are asked with a backoff. A result is sized to 50 ms of its link. A gateway stays with a broker that delivers, pays for fetches that overtake it, prefers followers while the leader's proofs are late, and leaves a producer whose answers queue. | `entrytree/fetcher.go`, `gateway/source.go` |
| B | Control traffic: a search reads two candidate gateways often, not all, and a link carries one probe with heartbeats at a time. | `logclient/client.go`, `gateway/offer.go` |
| D, in part | Windows of 64 KiB plus the delivery rate times (two round trips + 50 ms): for the leader's batches, for forwarded payments, for solo entries to each peer, and for a gateway's large payments. Large payments get half of the peers' and of the log's window. | `producer/replication.go`, `forwarding.go`, `gateway/large.go` |

Step C is in [its bug's entry](bugs.md), promise-67. Not built: the gateways' admission in bytes and across elections (the rest of D), a limiter for the archive (E), and a control connection (F).

## Measurements

Real processes, one network namespace and one `tbf` limit for each node, 12 gateways, on three or four shared cores of a busy machine. One run for each cell, so they show the size of each step and no more.

| Case | df36867a | A and B | With the windows |
| --- | --- | --- | --- |
| 64 payments of 120 KiB among 3,000/s, 100 Mbit/s: worst finality gap, solo epochs | 16.4 s, 20 | 5.3 s, 8 | 1.04 s, 0 |
| The same: confirmed/s of 3,000 | 334 | 3,011, after 51,005 resends | 2,974, no resend |
| Producers pause for 1 s at 55% of 100 Mbit/s: confirmed/s of 300 | 91 | 312 | 299 |
| Two producers return after 25 s, 100 Mbit/s: end of the last finality gap | 66.9 s, the end of the run | 2.1 s | |
| The same after 15 s with memos of 3,500 bytes, 1 Gbit/s, seven cores: confirmed/s of 3,000 | about 200 (its finder's run) | | 2,976 |

A and B were not measured apart. In the burst, the small payments' median latency is 170 to 310 ms for five seconds, and about a tenth of them become final before their certificate arrives. The relay's five copies set that.

Cost at the peak: 32 vCPUs, loopback, `ZANZIBAR_PEAK_RATE=300000 scripts/benchmark --rate 300000 --duration 10s`, four alternating runs. The new build has the other fixes of that hour too. The host withheld CPU time in all runs, and that decided more than the build did.

| Build | p50, ms | p99, ms | Steal time, core-seconds |
| --- | --- | --- | --- |
| df36867a | 31, 90, 24, 231 | 497, 276, 60, miss | 36, 122, 13, 63 |
| With flow control | 98, 51, 74, 76 | 261, 129, 479, 263 | 68, 49, 35, 90 |

So a cost at the peak is neither shown nor excluded. At 3,000/s the p99 was 9.3, 9.6 and 9.2 ms against 9.5, 12.9 and 10.2.

## What failed, and wrong guesses

- **Control traffic was a loop of its own.** After a collapse the producers received 96 Mbit/s with no load at all. A broker's view holds up to three signed heartbeats, so one read costs about 30 kB, and a search read all twelve gateways. The probes that offer heartbeats did the same on the client lane.
- **A and B do not survive a burst.** Twelve gateways put 7.9 MB on the leader's incoming link at once, and the next handover forwarded it over the link of the votes.
- **Windows by delivery rate alone hurt at the peak.** Followers that lack CPU time looked like a full link. With the windows on, four runs at 300,000/s had p50s of 73, 848, 282 ms and a miss, against 1,064, 67, 66 and 59 ms with them off (steal time differed, as always). The socket's send queue tells the two apart, so bytes that have left the sender now count an eighth. They still count, because a proxy can hide a full link.
- **A small first fetch voided preconfirmations.** A survivor 200 ms from the log needed too many round trips from 256 KiB. Its fetches from the log and the gateways start at 1 MiB.
- **Slower reads voided them too.** Reading the log only after the previous answer let its views go stale at that distance.
- **A longer route looked like a queue,** and gateways refused to follow a producer for 20 s. A light stream is now exempt, and a delay that all brokers' links share is subtracted.
- **The window's own queue made each leader unfit in turn,** because it counted as distance. It now counts as the delay of a turn, which the successor compares with.
- **The window took another sender's queue for its route,** and opened to 2 MB when a slow link recovered: 2 of 12 seeds of the trigger "slow producer links" collapsed, and none with a bound. A round trip now counts at most 100 ms above the least of the last 10 to 20 s.
- **A solo leader skipped paused peers,** which then lacked the chain when it stopped. It now skips only a peer whose statuses arrive.
- **Resend rounds doubled on the acks of the originals.** The budget bounded that, but it was spent at every delay.
- **One batch of large payments for each commit** left a slow link half idle. The byte windows replace it, and the 40 ms hold for the log.

## Still open

- promise-71: after a burst, a load of only large payments on 70 Mbit/s can take more than 5 s to drain. The leader's queue is first in, first out, and nothing refuses the excess early.
- A link that slows down fourfold still costs an election, because statuses follow up to 50 ms of entries at the old rate. That needs step F.
- crash-47 and crash-52 need the admission.

## Later changes

- A window counts at most 100 ms above its least round trip of the last 10 to 20 s. Without that cap, "slow producer links" failed 2 of 12 seeds. A route that suddenly gets over 250 ms longer is used fully only after that time.
- The log always has room for one large payment ([promise-72](bugs/promise-72-slow-log-starves-large-payments.md)).
- A tester measured a cost at a round trip of 150 ms: bursts of 900 kB of small payments had a p50 of 412 ms, and 280 ms on df36867a.
- Not examined, also in df36867a: a node on a link of 14 Mbit/s falls steadily behind a chain of 7.5 Mbit/s after a pause of 5 s.
- One status can carry up to 800 kB of older votes (loss-15), so a control link must not replace it by a newer one.
