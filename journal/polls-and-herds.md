# Polls and reconnect herds give way to payments

**Problem.** The read pacer slows a connection that sends many reads at once: 100,000 status polls a second on one WebSocket left the payments at a p99 of 21 ms.
It does nothing against thousands of connections that each send one. Their goroutines fill the run queues, and Go polls the network only when those are empty, so every step of a payment waits for a whole pass.
Handshakes do the same. A herd's token checks also queued ahead of the first calls of paying wallets.

## Design

`lowPriorityQueue` keeps such work off the run queues. The holder of a turn yields to the scheduler and then passes the turn on, so work starts only as fast as the run queue empties. It has no threshold and no rate to tune, and costs one yield on an idle node.

| Question | Choice | Rejected |
| --- | --- | --- |
| Order | Newest first, with a timeout | In arrival order, a wallet's new TLS connection waits behind the whole herd, and nothing in a `ClientHello` tells the two apart. |
| Refuse or delay | Delay, and refuse only after 500 ms in a backlog | A refusal over HTTP costs most of what an answer does, so a client that ignores it would get no slower. |
| Receipt polls | Never refused | A stock client reports the refusal as the failure of its payment. |
| Bound the polls in progress | No | Polls that wait for the history would hold the slots, and the bound would depend on the round trip to the leader. |
| Pace subscriptions | No | A subscription follows its handshake, which is paced. |

**A wrong guess** was that one wait, before the handler, would do. A poll does little before its barrier, so the queue admitted all 2,000 during one probe, and they woke together: the p99 stayed at 250 ms, and only the p50 fell, from 136 to 58.
A poll now waits again before its response is written.

A waiting poll keeps its connection unless the port is crowded: see [api-37](bugs/api-37-waiting-poll-loses-its-connection.md).

A WebSocket handshake waits after the hijack, because in the HTTP handler it would hold a header buffer of 64 KiB. Blaming those buffers for a resident size of 700 MiB was **a second wrong guess**: see [idle-subscribers.md](idle-subscribers.md).

## Results

A gateway with two threads on two cores of a busy Xeon took 1,000 payments/s over HTTP, and a second generator offered it 60,000 polls a second on 2,000 connections. One run each.

| Polls over | Payments before: p50, p99 | After | Polls unanswered or refused, before and after |
| --- | --- | --- | --- |
| HTTP | 60, 165 ms | 19, 86 ms | 15%, 33% |
| WebSockets | 197, 791 ms | 15, 54 ms | 0%, 2% |

On 32 vCPUs of an AMD EPYC with a default devnet, 47209881 and 96c53368 alternately. The herd is 13,000 subscribers over TLS at the gateway that takes 1,000 payments/s.

| Load | Payments' p99 before, ms | After |
| --- | --- | --- |
| The workload of `status-polls` | 81; 68; 73 | 33; 39; 45 |
| The herd within 5 s, as the SDKs spread it; payments over HTTPS; worst second | not run | 17; 11 |
| The herd at once; payments on an open WebSocket; worst second | 512; 1,229; 1,688 | 239; 118; 44 |

**The cost is the polls' capacity.** Before, the gateway answered nearly all 60,000 a second. Now a tenth failed, and the others' p50 rose from 145 to 300 ms.

**A herd without jitter still delays payments.** On new HTTPS connections it is worse: with 394e24af their worst second had a p99 of 2.9 to 3.5 s, against 2.3 to 2.9 before. That was not timed again. They share the queue of handshakes with the herd, and one that is overtaken blocks its sender's later nonces.
