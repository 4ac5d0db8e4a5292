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

A gateway that lacks CPU is not solved. Its backlog is in its clients' sockets, where no probe waits. The log's delay is left out of the signal on purpose, because a slow log must not
cause refusals. A log that is the bottleneck was not measured.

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
