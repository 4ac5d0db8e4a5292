# Speed after the redesign of the hot path

f58cdb13 against 872b478, alternating, three runs each, on 32 EPYC vCPUs without AVX-512. docs/performance.md has the method and the other figures of f58cdb13.
The [sender queues](sender-queues.md) landed later, and are not in these figures.

| Payments/s | p99 of 872b478, ms | Its cores | p99 of f58cdb13, ms | Its cores |
| --- | --- | --- | --- | --- |
| 3,000 | 8.2, 7.8, 6.7 | 7.9, 7.5, 7.3 | 8.0, 8.9, 8.6 | 4.5, 5.1, 4.9 |
| 100,000 | 94, 42, 53 | 18.6, 17.3, 16.3 | 22, 24, 23 | 11.7, 12.7, 11.9 |
| 150,000 for 20 s | 121, 106, 67 | 21.8, 21.2, 21.2 | | |
| 250,000 for 60 s | | | 83, 87, 89 | 22.6, 22.2, 22.3 |

At those highest rates a payment costs the nodes 142 and 89 µs. The targets of 300,000/s and of 20 ms at 100,000/s are missed. The runs of 10 s in the manual are of c3d177eb.
In those, 250,000/s had a p99 of 59 and 135 ms and one run with misses, at 1, 19 and 34 core-seconds of steal time. So that rate has no margin on a busy host.

The parts are in [vector recovery](vector-recovery.md), [the leader's pipeline](leader-pipeline.md), [own payments](own-payments.md), [cheap replicas](cheap-replicas.md), [holding](holding.md) and [CPU affinity](cpu-affinity.md).

## Where a payment waits

A temporary build put the send time before each message, and timed each mailbox, step, write and signature check. One run of 10 s at each rate, of dcc5181, with under 2 core-seconds of steal time. p50 / p99 in ms:

| Wait | 100,000/s | 300,000/s |
| --- | --- | --- |
| A call in the gateway's mailbox | 0.2 / 2.7 | 0.3 / 8.9 |
| Submit, gateway to producer | 0.2 / 3.2 | 0.5 / 18 |
| Signature check, with its queue | 1.6 / 5.3 | 4.5 / 51 |
| Submit, follower to leader | 0.2 / 7.5 | 1.1 / 36 |
| Entry, leader to relay | 0.8 / 3.8 | 4.5 / 43 |
| Entry, relay to broker | 0.6 / 2.7 | 2.7 / 43 |
| A broker's write | 0.7 / 2.2 | 1.3 / 13 |
| Acks, relay to leader | 0.3 / 2.2 | 0.3 / 6.3 |
| The certificate's write | 0.3 / 1.9 | 0.6 / 6.3 |
| Heartbeat, leader to gateway | 0.3 / 2.2 | 1.6 / 18 |
| Entry, broker to gateway | 0.7 / 3.2 | 4.5 / 43 |
| **At the client** | **13.5 / 68** | **76 / 234** |

The spacings of Submits and of batches, 4 ms each, are not in the rows. At 300,000/s every hop is slow at once, with 26 of 32 cores busy: threads wait for a CPU, and no single queue stands out.
So the next gain must come from CPU time: 12.4 cores on the producers, of which the collector took 0.9, and 9.4 on the gateways, which allocated 7.4 KB for each payment.

## Wrong guesses

- For an hour, every run at 300,000/s collapsed, and the guesses were the disk, the snapshots and the hot sender's gateway. One cause was the generator: after one failure it released only 25,600 payments/s of a sender, and the busiest has 12% of the load.
- Switching off the snapshots changed nothing measurable at 240,000/s.
- A larger heap (`GOGC=600`) was worse at 100,000/s in all three runs, on a noisy host.
