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

## Open

- A route probe can overtake a chunk of payments that a preempted worker holds, so a starved checker's route may look healthy. This is read from the code.
- After the takeover, the stopped leader's route failed only 200 ms later, so part of the backlog can be sent to it again.
