# Overload under jitter

**Problem.** [Shedding by nonce](shedding-by-nonce.md) kept 90% of the capacity in a model without jitter. Processes kept about half with spread senders, and on separate machines the shedding went on with no loop over 60% busy.

Small runs: 3 producers, 5 brokers and 4 gateways on 4 cores of a Xeon with AVX-512, the generator on 2 others, loopback, 1,000,000 wallets, at a load average of 80 to 105. The capacity moved between 53,000 and 62,000/s. The fsync cost was not measured.

## What the profiles and logs showed

| Cause | Evidence |
| --- | --- |
| **Jitter counted as a queue.** The window allowed only for the least round trip. It then limited the rate, and the lower rate shrank it again. | With pauses of up to 60 ms and link delays of up to 150 ms, the model fell to 26 to 55% of its capacity under a steady load of 80%, with no stall. |
| **The thresholds disagree.** | Logged on processes, one gateway's moved between nonce 0 and 134 within a second. A fifth of the checked payments never executed. Pauses alone take the model from 92% to 76%. |
| **A refusal cost about 4.9 µs,** against about 30 µs for one more payment. | At 6 times the capacity, refusals took 27% of the cores, and the gateways left 15 MB of calls unread. |

## Kept

1. **The reader applies the nonce filter before it parses.** It decodes the hex, reads the nonce and hashes the excess. The loop looks up each hash once per group, so a known payment is still never refused. A refusal costs about 3 µs. A lock-free filter of known hashes would save about a sixth of that, and was not built.
2. **The window and the shedder allow for jitter:** the spread of the probes' untimed waits over 24 rounds, up to 150 ms. A standing queue raises the least of them, and so does not count. The price is a longer queue under jitter.
3. **Full queues hold a selected payment for up to 100 ms.** A refusal there ignored the nonce, and so stranded successors. About 3 points in the model with pauses.
4. The correction time is 300 ms, not 150 ms (about 4 points there), and an idle gateway resumes from 75% of its peak rate (a stall's backlog drains about 1 s sooner).

Model, share of the capacity, one seed:

| Load | Before | After |
| --- | --- | --- |
| 80%, spread, pauses and link delays | 26 to 55%, refusals without end | All served, no refusal |
| 150%, one gateway each, the same | 37 to 71% | 86 to 101% |
| Spread in batches at 2 and 4 times, pauses | 83%, 76% | 85%, 79% |

Over four capacities the second row averages 93 to 98%, but has dips to 63% for up to 3 s. The test over seconds 5 to 10 fails with 82%. It was wrongly replaced by a mean of 16 s, and is back as an expected failure: [crash-47](bugs/crash-47-overload-misses-its-targets.md).

## Processes

32 EPYC vCPUs with AVX2 shared by 20 nodes and the generator, loopback, 2,000,000 wallets, Zipf senders, all changes together against 6a17d7b3. The capacity is about 320,000/s. Runs alternate. The first run of the old build was the machine's first, and had 37 core-seconds of steal time; the others had at most 2.

| Case | Before | After |
| --- | --- | --- |
| Spread in batches of 20, 100,000/s with 4 s at 550,000/s: thousands confirmed per second in the surge | 179, 213, 232 | 270, 248, 243 |
| The same, in the next 4 s | 204, 246, 287 | 289, 276, 306 |
| The same, p99 of admitted calls | 4.3, 4.1, 3.7 s | 1.3, 3.4, 3.1 s |
| The same, p99 of refusals | 1.3, 1.2, 1.1 s | 0.3, 1.0, 0.9 s |
| 260,000/s, all producers stopped for 1.2 s: refused calls | 2.5, 0.9, 0.7 million | 0.5, 0.8, 0.4 million |
| The same, seconds with refusals | Over 11, 5, 5 | 5, 5, 4 |

Small runs, thousands confirmed per second in the surge:

| Case | Before | After |
| --- | --- | --- |
| Independent wallets with backoff at 110,000/s; change 1 and a variant of the shedder | 45, 49, 41 | 47, 58, 54 |
| Spread in batches at 150,000/s, the devnet at niceness 5 | 33, 32, 31 | 34, 38, 43 |

The admitted p99 of the small runs did not improve: 1.1 to 1.2 s became 1.1 to 2.3 s for spread senders, and the wallets' stayed at 2.7 to 4.4 s, partly in their saturated generator.

## What failed

| Option | Result |
| --- | --- |
| Steering by the queue time that all gateways share, not by the own payments in flight (the commit "Allow for jitter, and shed by the shared queue time") | Spread senders with pauses got 93% and 88%, and on processes 85% of the checks were useful, not 79%. But the end of a drain idled, and the model without jitter fell to 83%. Blends passed that test by under a point. Removed. |
| An integral controller on the logarithm of the share | The best agreement, 95% and 90%. It took seconds to leave a low share after a stall. Not committed. |
| The best route's queue time as that signal | On processes it was 10 to 30 ms while the queues were full. |
| A sample of 500 ms or 2 s | 69 to 71% with pauses: the arrivals change faster than that. |
| A new threshold after every 256 samples | Up to 3 points alone, and none with the other changes. |

## What it leaves

- **The targets of 90%, 150 ms and 50 ms are still missed on processes.** Spread senders get 76 to 84% on 32 cores, and 55 to 75% on 4.
- The second after a stall has over 500,000 checks for 200,000 to 270,000 executed payments. The likely causes are the copies that a takeover and failed routes send, and that the window restarts after 1 s without a Submit.
- Below 8 cores, a devnet gives gateways the niceness of the signature workers, so the backlog stands in their sockets, where no probe waits.
- An overload can make a producer unfit, whose trial then burns a third of a core: 8% of the small cluster.
