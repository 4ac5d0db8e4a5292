# Fitness to lead

## Problem

At 60,000 payments/s on separate machines, a producer beside 32 busy loops kept its turns and caused 114,993 misses. One with a capped disk
led again 1 s after the cap ended, and caused 10,948. The only test of health was the duration of the last write.

## Design

Each producer keeps a mean of the age of its oldest unfinished work, and compares it with its peers' (`internal/producer/fitness`).

| Choice | Reason |
| --- | --- |
| A producer judges itself and publishes the verdict. | Only the leader sees acks, so a leader's verdict would be lost at each handover. That option was not built. |
| The reference is the slowest peer, including the decayed delay of its last turn. | A load that slows every leader must not pass the lead around. |
| A history that lags by more than 8 blocks counts as a stall. | A leader refuses payments at 30. That is the likely cause of the 10,948 misses, read from the code and not reproduced. |

The first version failed four scripted simulator tests. In three, a disk stall of about 100 ms already moved the lead, so slowness must now last 125 ms.
In the fourth, a slow link counted as replication lag, so the transit time is now subtracted.

## Measurements

One run each, without a baseline: one 32-vCPU machine, loopback, fsync not timed, 6 CPUs per producer, 6 gateways, 200,000 wallets, 60,000 payments/s.

| Fault | p99 per second | Misses |
| --- | --- | --- |
| SIGSTOP of the leader | 206 ms, then 13 ms | 0 |
| 24 busy loops on one producer's CPUs | 16 to 21 ms in four of the first five seconds and 148 ms in one, then 248 to 358 ms | 0 |

The takeover's timing is unchanged, so the first row is no gain of this design. In the second, the producer was never judged unfit, and led with a p99 of 21 ms.
The slow seconds came while it followed. Gateways logged steps of 50 to 160 ms then, so other work on the machine may have caused them.

## A healthy leader at the start of a load

Leaders stepped down with a mean delay of 12 to 15 ms, beside followers with 1 to 2 ms. A log of each long step at 170,000 payments/s showed two errors of the measure.

| Error | Fix |
| --- | --- |
| A write's age was at least the latency of the previous write. One step of 68 ms therefore counted again in the next steps, and raised the mean from 10 to 26 ms. | The age of the write in progress. |
| The time for sequencing counted, also as part of a write's age. Only a leader has it, and the peers' last turns had no load. | 4 µs are subtracted per payment of the step, the cost in [separate-machines.md](separate-machines.md). |

A higher limit during a rise of the rate was rejected, because it would hide a leader that is starved at that time. In a step from idle to 150,000/s, the old build's leader stepped down
within a second in its one run, and the new one's did not in two. All three runs were overloaded at some point by other work on the machine. A single stall of 150 ms still makes a leader unfit.

## A starved follower

Setting: the machine above, 4 gateways, 2 million wallets, 60,000 payments/s. From second 3 to 19, one producer shared 6 CPUs with 24 busy loops. Each row adds one change, and each figure is one run: first with a starved follower, then with a starved leader.

| Change | Worst p99 of a second, from 2 s after the fault | Why |
| --- | --- | --- |
| A route probe waits for all earlier checks | 354 ms; 305 ms | As a follower it looked fit, and took its next turn. Each retry of its route cost 80 to 125 ms. |
| A stall of a follower's checks is delay, and an unfit follower delays its probes by 50 ms | 389 ms; 113 ms | It was unfit within 0.2 s. Without payments it had no delay, so it passed its probation in 3 to 4 s and led. |
| Trial work for an unfit producer's workers | 53 ms; 113 and 72 ms | It stayed unfit for the whole fault, in all five runs in which the other producers were not as slow. |

No run in the table had a miss. Runs during which other work saturated the machine mostly collapsed, with old and new builds, and are left out. That includes two more runs of the last row with a starved leader; a third, with a starved follower, had no miss and reached 313 ms.
The gain of the first change alone was not measured.

| Option | Verdict |
| --- | --- |
| The age of the oldest check, instead of its stall | No: a long queue of a healthy producer would count. |
| A leader's stalled checks count too | No: its own threads preempt its workers. |
| An unfit producer drops its probes | No: a wrong verdict would remove 40% of the signature capacity. |
| A route that has failed recently fails again one round earlier | 106 ms in one run on top of the second row, in which the producer happened not to relapse. Dropped: it adds resends near the capacity. |
| A lower delay to pass the probation | No: the starved follower had 0.4 to 1.5 ms, and healthy ones 0.1 to 0.3 ms. |

The scenario `producer-starved` stops the process for 80 ms of every 100, as a CPU quota does. That was handled before these changes: 397 ms in the first second, then at most 40 ms, with no miss.
Busy loops are harder, because they starve only the workers, whose niceness is 10.

## The route of a lost leader

During a takeover no route answers, so all look alike, and the stall raises the rounds that a failure needs. The backlog was spread over the dead leader too, and sent again 170 to 310 ms after the takeover.
A gateway now fails that route when the leader changes and the old one is silent. Failing the route of any silent producer was rejected: after a pause of the gateway, all are silent.
With the leader paused twice in one run each, the old build refused 9,889 payments at the first pause and did not recover. The new one had no miss, and a p99 of 234 and 257 ms in those seconds and under 44 ms in the next.

With three verifiers and 12 gateways at 60,000/s, beside a simulator sweep, three pauses of the leader in one run gave a p99 of 360, 518 and 369 ms. The takeovers came 128, 222 and 134 ms after the
pause command returned, and gateways resent the payments of slow routes for up to 220 ms more. Nothing was changed.

## Open

After a burst of refusals, several runs confirmed at most 15% of the load for 2 to 3 s, with almost no further refusal, and then stayed overloaded. The cause was not traced.

The load generator's lock and a gateway's gap explain [two such states](separate-machines.md#three-states-that-did-not-end). Refusals that [a batch hid](overload.md#senders-that-use-every-gateway) give exactly this pattern.

## A leader that is slower than its load

On separate machines at 250,000 payments/s, one producer lost a core to steal time. It stayed within its allowance per payment, but its queue grew, and gateways refused payments in most of its turns.
The age of a leader's queue now counts as delay once more than a full batch waits. In the next run that producer stepped down twice and nothing was refused. That is one run each.
