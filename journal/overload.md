# Overload

## Problem

Signature checks bound the throughput, and each producer shed its own queue: payments that had waited 25 ms were refused. Two failures followed.

- On one machine at 250,000 payments/s offered, 45,000/s were served, of a capacity near 130,000/s.
- On separate machines at 200,000/s, two block gaps were 1.50 and 1.53 s, which breaks promise 1. An audit under faults at 50,000/s saw up to 1.64 s.

## The late seals

The logs showed sealer steps of 300 to 440 ms, each after a takeover late in a block. Opening an epoch fed the whole open block to the root
builders again, about 3 µs a payment, and the seal waited for them. The other producers then took the new leader for dead.

Now followers feed their builders as entries arrive once blocks hold 16,384 payments, the leader cuts no batch while that many wait to be
hashed, and one step cuts two batches, not four. The same run then had a worst gap of 1.27 s. Following costs two producers the hashing that only the
leader did: the three used 14.3 cores against 13.3.

## The lost throughput

A shed payment leaves a nonce gap. Its sender's later payments are checked, parked for 2 s and refused. With three queues shedding independently,
and gateways preferring the queue with the fewest payments in flight, which is the one that refuses, hot senders had gaps all the time.

| Option | Separate machines | One machine |
| --- | --- | --- |
| Each producer sheds its oldest payments | 200,000/s offered: a median block of 140,000 | 45,000/s |
| Producers report a standing queue, and gateways refuse everything until the next report | 200,000/s offered: 169,000 | 42,000/s |
| Gateways also refuse a payment that continues a refused run of nonces | 352,000/s offered: 159,000 | 84,000/s at 240,000/s, from six shards. Its own gain was not isolated. |
| A window of payments in flight per gateway | Not built: parked payments would fill it. | |
| Not reading the socket | Not built: it serves everything, but refuses nothing quickly. | |

A queue is overloaded when it has not been empty for 1 s and holds more than it served in the last 75 ms. The age of its oldest payment would
stay high until the queue is empty, and the workers would idle until the gateways heard of that.

The single-machine figures were partly the load generator's. One process inserted each failure into a list of 200,000 held payments, and visited
every sender every 5 ms, under the lock that its writers and readers need. It read refusals seconds late and went on sending behind them. Fixing the two
loops gave 82,000 to 98,000/s. Its single lock still limits one process to about 200,000 answers a second, so overload is measured with several shards.

## The admission window

Refusing only after a queue had stood for 1 s let admitted payments wait for seconds. The window that was rejected above became possible with route probes: an answer shows
that the earlier payments have left the queues, parked or not.

All runs had four gateways and 200,000 wallets, on a shared 32-core AMD EPYC machine with the generator on other cores. Each was run once. "Noisy" means that other jobs ran on the same cores.

| Bottleneck | Build | Offered/s | Served/s | Admitted p50, p99 | Refusal p99 |
| --- | --- | --- | --- | --- | --- |
| All nodes on 8 cores | Window | 110,000 | 49,000 | 66 ms, 225 ms | 88 ms |
| The same, with resends of up to 150,000/s more | Window | 150,000 | 21,000 | 1.0 s, 2.9 s | 3.9 s |
| Producers on 3 cores | Window | 50,000 | 19,700 | 59 ms, 477 ms | 6 ms |
| The same | Window | 80,000 | 16,600 | 515 ms, 1.5 s | 13 ms |
| The same, with two verifiers | Window | 110,000 | 43,000 | 57 ms, 714 ms | 27 ms |
| The same | Window | 150,000 | 35,900 | 806 ms, 1.9 s | 48 ms |
| Two gateways on one core | Window | 70,000 | 40,000 | p50 1.9 s | None refused |
| Scenario `overload`, producers on 3 cores, noisy | Window | 44,000 | 21,800 | 42 ms, 1.4 s | 36 ms |
| The same | Early detection | 44,000 | 23,500 | 30 ms, 299 ms | 28 ms |
| The same, with two verifiers, noisy | Window | 88,000 | 34,000 | 59 ms, 583 ms | 336 ms |
| The same | Early detection | 88,000 | 32,000 | 57 ms, 812 ms | 678 ms |

The first guess for the high p99 was a queue that the probes do not time. A trace refuted it: their round trip exceeded their reported wait by about 10 ms at most. The cause was the onset.
The answers that show a long queue wait in it, so up to 450 ms of work was admitted first. Those answers then arrived together, displaced the history of the rate, and shrank the window to 16.
Early detection treats a late probe as an overload if the gateway also sends well above its peak rate, and merges answers that arrive together. It has a price: one
of four cold starts at 150,000 payments/s, near the machine's capacity, had 527 refusals in its first second.

A gateway that lacks CPU is [not solved](#a-gateway-that-lacks-cpu). Its backlog is in its clients' sockets, where no probe waits. The log's delay is left out of the signal on purpose, because a slow log must not
cause refusals. A log that is the bottleneck was not measured.

## The onset, and routes that fail in turn

Setting: the scenario `overload` with four gateways and 200,000 wallets on a shared 32-vCPU AMD EPYC, over loopback, with the three producers on 3 vCPUs and all processes at niceness -20.
Other jobs kept the load average at 9 to 35, and the rate served under overload varied from 17,000 to 58,000/s between runs. The fsync cost was not measured.

The first guess for the p99 was payments that wait at the leader behind a refused nonce. Timing each call from the last send of its sender's predecessors refuted it: 318 ms
against 324 ms. Those waits make only the p99.9, of up to several seconds. The slow calls were at the onset, for three reasons:

1. The peak rate followed a surge up to the capacity, so 1.3 times the capacity was no surge. The queue reached 555 ms. The peak of 0.5 to 1 s before is now the reference.
2. The best route decided, and a route that has just been unused answers promptly. The surge test and the standing test now use the backlog of all routes.
3. A route that fell behind failed, its payments were checked twice, and the next route failed. All three did within 130 ms. A route that still answers now gets 300 ms more during an overload, or while another is held.

Each value is one run at 12,000/s with a surge to 48,000/s. The first row alternated with the second. The third ran later, on a quieter machine.

| Build | Admitted p99, ms | Refusal p99, ms | Confirmed over the initial rate | Route failures |
| --- | --- | --- | --- | --- |
| Before | 237, 359, 422 | 7, 8, 15 | 1.69, 1.40, 1.72 | 30, 44, 109 |
| 1, the surge test of 2, and 3 during an overload | 187, 172, **554, 577** | 6, 32, 32, 13 | 2.00, 1.83, 1.82, 1.73 | 13, 8, 22, 25 |
| All | **450**, 144, 150 | 6, 5, 5 | 2.26, 2.45, 2.67 | 16, 6, 4 |

The three bold runs missed before the surge, in the first two seconds of the load: the cold producers served under 10,000/s, for a reason that was not found. No earlier rate exists then, so only
the slower tests apply. At 26,000/s, which by itself was about the capacity, the p99 was 463 ms before, 362 ms with 1 and the surge test, and 323, 661 and 386 ms with 3 too.

The price is a surge that meets a stall. From 30,000 to 120,000/s on a saturated machine, one of two runs refused 1,613 payments. Two runs without the changes refused none, at a p99 of 0.85 s.
With the leader killed at 40,000/s, one of two runs had refusals with the changes (513) and one of two without (338). A further run with them had 4,212, while the host stalled most nodes for over 100 ms at a time.

## A gateway that lacks CPU

Commit 8a4622c timed each payment from the kernel's receive timestamp (`SO_TIMESTAMP`) to the gateway's loop. Once that wait had stood above 20 ms for 150 ms, and was growing and over 70 ms, it refused
the payments that had waited over 20 ms. Two gateways shared one vCPU.

| Build | Offered/s | Served/s | Admitted p99 | Refusal p99 |
| --- | --- | --- | --- | --- |
| Without | 80,000 | 65,000 | 0.9 s | None refused |
| With, two runs | 120,000, resends included | 45,000 at first, then under 10,000 in most seconds | 3.2 s, 4.5 s | 2.7 s, 3.8 s |

The guess that a refusal is cheap was wrong. The vCPU refused 100,000 to 125,000 payments a second, so a refusal costs half as much as a payment, and twice the capacity leaves nothing to serve. The profile was
flat: 19% JSON, 20% hex, RLP and the hash, 7% sampled signatures, 6% encoding the error, 7% the collector. Refusing before the payment is decoded would save about a third. Serving 90% at
twice the capacity needs a refusal at a tenth of the cost. Not reading the socket serves the whole capacity, so the change was removed. A gateway with many cores, whose loop alone is the bottleneck, was not measured.

## Senders that use every gateway

`bench --batch 20` sends each JSON-RPC batch to the next gateway, so a busy sender's nonces pass through all twelve. With it, one second of overload collapsed the cluster for as long as the load
lasted. Without it, the cluster recovered in 4 s. The runs below had 20 nodes and 2 million wallets on one 32-vCPU AMD EPYC over loopback, beside a simulator sweep at idle priority, which left a capacity near 110,000/s.

**The cause was a deadlock with the client.** A batch has one response. The gateway refused some of its payments and admitted others, which then waited at the leader for a refused nonce. So the client learned of
the refusal only when that wait ended, after 2 to 6 s, and had sent more successors meanwhile. The parking table filled, and then refused the very payments that would have closed its gaps. Each handover passed on
the table, which has room for 160,000 requests, mostly one per message, in steps of 100 ms and more, which caused takeovers and resends. The first guess, a limit on a connection's calls in flight, was wrong: there is none.

Now a gateway decides once per response. Three alternating runs at 70,000/s, with 1 s at 238,000/s from second 5, and 0 to 9 core-seconds of steal time:

| Build | Confirmed in second 18 | Still waiting at the end | Refusal p99, one shard |
| --- | --- | --- | --- |
| Before | 5,000, 6,000, 15,000 | 898,000, 803,000, 832,000 | 2.4, 5.8, 5.7 s |
| The first two rows below | 94,000, 91,000, 74,000 | 16,000, 2,000, 1,000 | 63, 75, 103 ms |

A harder case keeps 250,000 calls a second coming until the clients' backlog is gone: 50,000/s, 3 s at five times that, and `--resend-budget 4`. **It is not solved.** Each row is one run and adds to the one before.

| Change | Mean confirmed/s, seconds 6 to 20 | Verdict |
| --- | --- | --- |
| One decision per response | 22,000 | Kept. Alone, it ended the collapse after a surge of 1 s, in one run. |
| A full table evicts the sender's highest nonce. Forwarding is paced, and it and refusals are grouped by origin. | 23,000 | Kept for the handover: the first two took 6 and 32 ms. The gain in throughput is within the noise. |
| The leader reports the nonce ranges that parked payments wait for, and those may use a second window (8870d50) | 41,000 | Removed. That is still below the base rate, and on a new chain the ranges of 32 senders cover most nonces in use. |
| All gateways open their windows at the same instants, every 80 ms, and refuse no successors | 16,000 | Dropped. It was a few lines on the wall clock, and is not committed. |
| For comparison, the first row without batches, so that each sender keeps to one gateway | 104,000 until the backlog was gone | Admitted p99 280 to 318 ms |

Each gateway admits about 40% of a sender's burst, independently. The sender advances only when every hole has been admitted, while the generator returns to it about once a second, so most
checked payments expire first. That is inferred from the counters: 100,000 signature checks a second, and few refusals for a full table. Two options were not built:

- Gateways could agree on which senders to refuse, but would have to recover the sender of every offered payment: 49 µs, against about 6 µs for all else.
- Refusing the highest nonces first leaves no hole and needs no sender. It would starve the oldest busy accounts, such as a payout account, for the whole overload.

A review found that the first eviction let larger payments replace smaller ones, and grew the table from 64 to 686 MiB. It may now exceed its bound by 1 MiB.
A scan of a full parking table still takes a third of the leader's loop, and its steps then reach 140 ms.

## History writes

Encoding a block for the history in one RLP call grew a pooled buffer by small steps: 32% of all that a producer allocated at 100,000/s. It now
writes entry by entry. The effect on latency was not measured alone.

## Handshakes for history lookups

With 48 gateways that each began 30,000 reads a second at the same moment, payments stalled for 2 s, and gateways saw block gaps of 1.65 s. TLS handshakes took 40 to 55% of
the producers' CPU. The first reads were for unknown hashes, which go to a producer. Slow lookups are hedged, the loser was canceled, and a canceled HTTP/1
request closes its connection.

| Change | Result, one run each |
| --- | --- |
| A losing lookup runs to its end, and 128 idle connections are kept, not 16 | Gaps at the producers 1.01 s, but the first connections alone were a storm. The gateways that took the payments were stale for 5 s at a time, for a reason that was not found. |
| A producer also admits 250 such handshakes a second | Gap 1.04 s, no payment refused, 0.8% of the reads refused. |
| HTTP/2 | Not built. One dead connection would hold up every request after a partition. |

## Failures beside these runs

One run at 100,000/s on one machine, with the gateways' refusals in place, had a block gap of 1.56 s and sealer steps of up to 0.9 s. Its host kept the vCPUs
waiting for 408 s in a run of 61 s. Runs on quieter hosts had gaps of at most 1.27 s, so the steal time is the probable cause.

`TestStockClients` failed once with "unexpected EOF". The test's `httputil.ReverseProxy` causes that: in front of a plain `net/http` server it truncated 4 of
40,198 responses, and none of 50,568 once it buffered each request, as the test's proxy now does.
