# Shedding by nonce

**Problem.** The [sender queues](sender-queues.md) kept 90% of the capacity in a model whose gateways have unlimited CPU. On processes they kept a sixth to a half.
They recovered every offered payment, at 10 µs of about 40 µs for a whole payment, and scanned a backlog of seconds. At 4 times the capacity, that alone takes all cores.

All process runs: a shared Xeon with AVX-512 at a load average of 25 to 95, loopback, 3 producers, 3 brokers, 4 gateways, and the generator on its own core. The fsync cost was not measured.
**The capacity moved by up to a factor of two between runs,** so the share of the sent payments that executed decided between the designs.

## Options

| Option | Result | Verdict |
| --- | --- | --- |
| All gateways open at the same instants of the wall clock, every 70 ms, and refuse unparsed once their window is full | Fine for senders that keep to a gateway. For spread ones, about 60% of the sent payments executed, and 65% with 200 ms. | Dropped, not committed. The gateways close at different times, and a starved one reads 20 to 100 ms late. |
| Admit the lowest nonces, up to a quantile of the recent arrivals | 81 to 100% executed | **Chosen.** It depends on content alone, so jitter does not matter. |
| The same, and the leader refuses a parked payment after 150 or 400 ms | Model: goodput fell to 15% at 4 times | Dropped. Parking is what removes the payments between two thresholds from the offered load. |
| Refuse before parsing | Not built for nonces. A refusal costs about 3.2 µs, of which it might save half. | The next step on shared cores. It must feed the sample, and would refuse copies of executed payments. |

**Wrong guess:** that the thresholds would agree by symmetry. A queue in arrival order preserves any split, and one gateway took twice the share of the others. Model, batches of 20 at 4 times, mean goodput:

| Step | Goodput |
| --- | --- |
| The admitted rate follows the gateway's own service and queue, less its parked payments | 87%, worst second 62% |
| The sample covers 50 ms, not 200 ms | 89% |
| Part of the target queue is proportional to the arrivals, and idle growth is additive | 86%: better in the middle, but idle once few senders were left |
| Idle growth is also multiplicative | 91% |
| Idle means under 5 ms of backlog, and the target is 15 ms longer | 92%, worst second 81% |

## Other findings

- On starved nodes the probes reported a queue time of 0 and a round trip of 500 ms, which counted as distance and widened the window. Only the least round trip is distance now.
- Clients that fail over move their backlog between gateways, each of which then held it for 1 s again. Hence `relapseHoldTime`.
- The first test for a surge would have refused the input that a gateway finds in its sockets after a stall of 450 ms. Hence `postponedCount`.
- A niceness below 0 for a devnet inverts its priorities, because gateways and brokers get an absolute one.

## Result

Nodes on three cores, 1,000,000 wallets, 18,300/s with a surge of 12 s to 110,000 or 220,000/s, resends up to that rate. Three runs at 60,000/s put the capacity between about 40,000 and over 60,000/s.
One run each, alternating, with one generator. "Before" is 7ffedd00, and "after" a95ae2ae, which also has speed changes of the same hour. Times are p50 and p99 of single calls, onset included.

| Clients, calls/s | Goodput before | After | Admitted before | After | Refused before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Spread in batches of 20, 220,000 | 9,400, ending at 0 | 31,700 | 1.3, 5.3 s | 0.25, 2.9 s | 1.9, 5.7 s | 0.26, 0.72 s |
| The same, 110,000 | 17,400 | 34,400 | 1.1, 5.4 s | 0.13, 5.0 s | 1.7, 5.7 s | 0.09, 0.40 s |
| One gateway each, 220,000 | 24,500 | 42,600 | 1.4, 5.3 s | 0.21, 0.99 s | 1.8, 5.8 s | 0.21, 0.92 s |
| Independent wallets, 220,000 | 20,900 | 53,200 | 1.7, 4.9 s | 0.16, 0.67 s | 1.7, 8.8 s | 0.08, 0.67 s |

The worst block gap was 1.03 s, by the bench's separate observer, and no check failed.

Spread senders with the drain, at 14,000/s and a surge of 12 s, one run each:

| Surge | Result |
| --- | --- |
| 84,000/s | 31,000 to 56,000/s until the backlog had gone, 18 s after the surge. The p99 was 43 ms in the next second. |
| 168,000/s, 24 s of the drain | Mean 44,700/s, worst second 28,000. Of the payments that one gateway sent, 83% were confirmed there, and 68% in the worst 3 s. |
| The same, 75 s of the drain, at a load average of 95 | Mean 34,600/s, with 20 s near 23,000. The backlog had not quite gone. |

Most of that waste is parked payments whose batch ended with -32002 and which were checked again. The generator returns to a sender only every few seconds.

## What it leaves

- **90% is not shown on processes.** Spread senders get roughly 60 to 80% on shared cores, where the refusals take a fifth of the CPU at 4 times.
- **The p99 targets of 150 and 50 ms are missed.** The onset is held for 250 ms to 1 s, starved gateways read late, and a batch ends with its slowest call.
  In the model, 27 to 29% of the spread senders' calls wait over 150 ms for a resent predecessor, against 3.5% of those that keep to a gateway.
- New accounts come first. Old ones share a 32nd of the capacity in a flood of them.

## The parking table

At 400,000/s on separate machines, its inserts and scans took half of the leader's loop after a stall. Each sender now has a B-tree and its own earliest deadline, so a scan reads only the queues that are due.
`BenchmarkParkingOfAFastSender`, with 11,000 parked, went from 2.9 to 2.3 µs for two payments, in one run each on the busy machine. The cluster run was not repeated.

## A reserved share instead of a time slice

The model never sealed, so its 92% left out the rotation. With it, a start within the senders' bursts admitted only payments behind a gap for 250 ms.
Now the lowest nonces always get 31 of 32 admissions, and the rotating order selects the rest from above their threshold. The model's test rotates too.

Model, spread senders in batches of 20, 6 s of surge, one seed. Goodput at 2 and 4 times the capacity, and the worst second at 4 times:

| Old accounts get | 2 times | 4 times | Worst second |
| --- | --- | --- | --- |
| Nothing | 96% | 94% | 78% |
| A time slice | 95% | 88% | 51% |
| An 8th | 94% | 91% | 85% |
| A 16th | 95% | 93% | 88% |

In the test's own load, over three seeds, a 16th gave 89.6% at 4 times, a 32nd 90.4%, and nothing 91.5%. The test has a fixed seed, so it cannot fail by chance, but any change moves it by about a point.

**A parked call hid its batch's receipts** for up to 5 s, which was the p99 of admitted calls. Ending it costs a second check:

| It ends after | Model's p99 at 2 times | Goodput at 2 times |
| --- | --- | --- |
| Never | 815 ms | 95% |
| 500 ms | 510 ms | 94% |
| 250 ms | 265 ms | 90% |
| 100 ms | 175 ms | 87% |

So the targets of 90% and of 150 ms exclude each other for these clients. It ends 800 ms after the batch's first success, which cuts only the tail that processes show.

**What gained nothing** beyond the noise of a point, in the model:

- The gateway keeps tracking a parked payment whose call has ended, so that the resend joins it. The client has failed over by then.
- A limit on the threshold's rise, a longer or shorter wait after a refusal, and a stronger or weaker reaction to parked payments. The waste is not from a noisy threshold.
- A token bucket for the reserved share. A correction time of 300 ms gained about a point at 2 times only, and was not tried on processes.

**The scan of the timers** was already paced to a tenth of a core, which is what the worst profile of the separate machines shows. Half of it was one cache miss, for the call's timeout.
With a copy in the waiter, `BenchmarkScanOfABacklog` went from 116 and 136 to 60 ns per payment, in two runs each on the busy machine.

### On processes

The same shared Xeon, at a load average of 50 to 200, loopback, 3 producers, 5 brokers, 4 gateways and 2,000,000 wallets. The fsync cost was not measured. The generator had two cores of its own.
**The capacity of six cores moved from about 80,000 to over 150,000/s within ten minutes,** so only runs at the same time compare.

Two clusters at once, on two cores each, which swapped their cores for the second run. Spread senders in batches of 20 offered 72,000/s for 10 s, and then 12,000/s with resends. The capacity was not measured.

| Pair | Build | Goodput in the surge | In the next 12 s | Admitted p99 |
| --- | --- | --- | --- | --- |
| 1 | Before the reserved share (about 326000df) | 23,100; 18,000 | 25,600; 14,800 | 4.7; 5.0 s |
| 1 | After (f2594d11) | 25,000; 19,100 | 25,300; 14,900 | 1.3; 1.7 s |
| 2 | After, but a batch hides its successes | 19,200; 17,300 | 17,700; 13,600 | 4.8; 5.0 s |
| 2 | After | 18,500; 18,300 | 16,000; 13,400 | 2.1; 3.0 s |

So the goodput is unchanged, and the lower p99 is from ending parked calls, which are then failed attempts. One pair of consecutive runs on three cores, at 150,000/s, was worse: 32,600 and 26,100/s against 35,300 and 36,600/s before.

Six cores, 47590a01, 12 s of surge on a base of 25,000/s, one run each:

| Clients, offered/s | Goodput in the surge | Admitted p50, p99 | Recovery |
| --- | --- | --- | --- |
| Spread, 150,000 | 53,600 | 0.20, 3.9 s | Over 25 s |
| The same, six minutes later | 150,000, so no overload | 0.05, 0.25 s | 0 s |
| Spread, 300,000 | 57,500 | 0.43, 2.9 s | Over 25 s |
| One gateway each, 150,000 | 109,100 | 0.18, 1.8 s | 10 s |
| Independent wallets, 150,000, two runs | 96,000; 100,500 | 1.4, 4.1 s; 0.9, 4.1 s | 9 s; 7 s |

The worst block gap was 1.03 s, and no check failed. The wallets' latency is mostly their generator's: it used both its cores, and left up to 66 MB of answers unread, while the gateways left at most 13 MB of calls.
