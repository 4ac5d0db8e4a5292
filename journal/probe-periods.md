# Probe periods and idle timers

## Problem

An idle devnet used over one core, even when it had only two. Each gateway sent 180 probes a second, and stepped every 10 ms with nothing to do.

## Decision

A link whose last probe was answered within 40 ms is probed every 100 ms. The leader keeps 25 ms while the gateway tracks a payment, and an
unanswered or slow probe restores the shorter periods. Probes are due at multiples of their period, so one wake-up sends them all. An idle gateway
has no step timer, an idle broker's is 250 ms, and an event loop postpones a timer that would fire more than 2 ms early.

An idle gateway notices a dead leader up to 75 ms later. A relaxed link tolerates a stall of 150 ms before its proof expires, where it tolerated 200 to 225 ms.

## Measurements

One 32-vCPU EPYC virtual machine, loopback, 20,000 wallets, CPU time over 2 to 3 s. The changes were measured only together.
In the last four rows, the builds differ by other commits too.

| Case | Before | After |
| --- | --- | --- |
| Idle beside other jobs, three alternating runs: cores | 1.81, 1.91, 2.11 | 1.65, 1.64, 1.71 |
| The same: context switches per second | 22,827, 22,538, 22,849 | 18,701, 18,350, 18,991 |
| Idle, one run: cores | 1.49 | 1.10 |
| Idle on 2 cores, one run: cores | 1.17 | 0.63 |
| 3,000/s, one run: cores, p99 | 8.76, 11.7 ms | 8.85, 9.6 ms |
| 3,000/s on 2 cores, one run | Half were never confirmed. | All were confirmed, with 17,281 resends; p50 910 ms. |

The targets of 0.3 cores when idle, 4.3 cores at 3,000/s, and a p99 of 100 ms on 2 cores are all missed.

## Options that were not built

The counts come from reading the code.

| Option | Cost today | Obstacle |
| --- | --- | --- |
| Fewer idle heartbeats | 40 a second, each about 26 messages and 5 verifications | The gate needs one younger than 150 ms, so the leader must restore 25 ms as soon as a peer is silent. |
| Fewer log reads by followers | All three producers cause 1,200 messages, 375 signatures and 375 verifications a second. | They carry the watchdog's proofs across a partition. |
| Spacing a gateway's submissions | Up to one write and one step of the leader per payment | It adds latency unless it applies only when the cores are saturated. |

## Timers are not the cost

An idle devnet sends 4,700 messages and has 16,000 wake-ups a second. In its profile, system calls take 41%, the scheduler 27%, and signatures and decoding 7% each.
dc5ed0d aligned the periodic tasks of a process and wrote keepalives inline. In two alternating pairs beside other work it used 1.17 and 1.16 cores against 1.07 and 1.33, with about as many wake-ups, so it was removed.
Reaching 0.3 cores needs about a third of the messages, and so longer timeouts or a separate idle mode.
