# Audit of the redesigned hot path

The vector recovery, the request parsers, origins, the leader's pipeline, record tables, held and released payments and light gateways were read line by line, and then run under faults. All runs used `GOEXPERIMENT=simd` on eight shared cores.

## Bugs

| Bug | Found by |
| --- | --- |
| [loss-53](bugs/loss-53-shedding-drops-an-abandoned-payment.md), [crash-41](bugs/crash-41-abandoned-envelope-in-the-buffer.md), [client-88](bugs/client-88-light-gateway-refuses-an-overtaking-payment.md), [crash-42](bugs/crash-42-subscriptions-exhaust-a-light-gateway.md) | Reading |
| [promise-47](bugs/promise-47-light-gateway-shows-a-preconfirmation-without-the-log.md) | The audit rig |

The first three need a large payment and a second rare event. The simulator holds no payment, seldom buffers one, and does not model the reads that a light gateway forwards.

## Runs without a violation

| Run | Size |
| --- | --- |
| The rig, three producers, 4 of 6 gateways light, seed 4711, after the fixes | 150 s at 1,500 payments/s, 15 void marks |
| The rig, five producers, 3 of 5 gateways light, seed 815 | 120 s at 1,500 payments/s. It timed no void. |
| A void under load, with light gateways | 40,000 payments/s, 22,068 voided. Again with envelopes of 100 asset transfers, 387 voided. |
| The leader killed, paused and cut, during a surge from 25,000 to 100,000 payments/s with large payments | 1.2 million payments |
| The same faults on nodes with the race detector, with light gateways | 500 payments/s. Again on a private chain, with envelopes of 40 transfers. |
| The simulator, with light gateways and payment types | 480 seeds, also of five producers, changes and disasters |
| The simulator, patched to hold all payments for 1.5 s of every 4.5 s | 1,360 seeds |
| The same, patched so that every envelope and a quarter of the other payments count as large, with a window of 2,000 bytes | 600 seeds |
| Nine fuzz targets of the new parsers and the recovery | 25 s each |

The patched simulators ran only after the fixes, so it is not known whether they would have found them. Settings for both would let every run of the seeds cover holding and buffering.

## Not covered

A full disk at high write rates, `zanzibar recover` with light gateways on real processes, floods of passkey signatures, and the loss of every replica under load.
Each subscription on a light gateway still costs it and a replica a TLS handshake, which only the client's read rate bounds.

## Second reading

A second reader found no fault in the five fixes, and nothing weaker in the check queue's tests than at 872b478.
The simulator had exempted a light gateway from archiving any certificate of a block with a void mark. It now does so only if the gateway's last certificate names an entry that the final block left out.
A light gateway must also record the voids of its own preconfirmations, and a snapshot excuses only the blocks that it skips. 2,600 seeds with light gateways passed those checks.
It is still exempt from account and status reads, and from the voids of other nodes' payments, because a replica answers those. The simulator does not model that forwarding.
