# What a gateway's own payments cost

**Problem.** At 872b478 a payment cost the gateway that took it 18 µs, 5.5 of them on its event loop. That capped one gateway, and with it the busiest sender, near 115,000 payments/s.
A profile showed three causes. The tracker kept each payment until its block was final, so its tables held a second of traffic and every access missed the caches.
It searched the view's index three times per payment. And a request was scanned four times.

## Changes

Gains are CPU time per payment, from Go benchmarks or from `scripts/profile` with one gateway. They come from four cores of a Xeon whose other cores were busy, one or two runs each, so trust them to about 20%.

| Commit | Change | Its own gain |
| --- | --- | --- |
| 9a2b2fa | The tracker releases a payment once it is committed and answered, and answers from the applied batch. | 2.1 to 1.1 µs of serial work, `BenchmarkOwnPayments` |
| 7eb74d4 | One scanner for requests of scalars | 5.6 to 4.4 µs, `BenchmarkCall/websocket/100`, client included |
| 7eb74d4 | A buffered frame is unmasked in one step, and a single request is scanned once. Receipts use pooled buffers. | 4.4 to 3.5 µs, the same. The pool saves 1,088 bytes, and was not timed alone. |
| 6ddea19 | Over 32 calls go to the loop's own goroutine. | Not timed. It moves work, and saves none. |
| b6cbea1 | The goroutine that encodes a receipt decodes its payment. | The loop loses 0.3 µs and an allocation, which the profile showed. |
| 5249a6b | A group of calls is hashed in vector lanes. | 0.7 to about 0.2 µs |
| 280776e | A call that must wait for the next Submit takes no step. | 9.1 to 6.0 µs of steps, with one HTTP request per payment at 12,000/s |
| 3b552bf | The results of `eth_fillTransaction` and of a preconfirmation are appended by hand. | The fill fell from 67 to 35 µs. The proof's 12 µs of `json.Marshal` are gone. |
| c0bdcd8 | The root of a certified prefix is computed once. | The profile showed 6 µs per proof. Not timed again. |

An own payment allocated 2.9 KB in 15 objects, and now 1.85 KB in 8.5: the difference between a gateway with 20,000 calls/s and one with none. The 12 KB of the first profile were those of all 20 nodes.

### Releasing a payment

A gateway must send a payment again if a void removes it, which is why it tracked each one until finality. With [origins](bugs/client-85-only-call-is-a-repeat.md#fix), the reverted batch says which payments were this process's, so the tracker
remembers one pointer per batch. A revert recovers them at once. That decodes and tracks at most two blocks of the gateway's own payments in one step, which was not timed.
Repeats, large and abandoned payments, and those of an uncommitted seal, are still tracked until they are final.

## Options not built

| Option | Why not |
| --- | --- |
| Sharding the tracker by hash | At about 1 µs the loop is not the limit, and shards would have to agree on each sender's order. |
| No lookup in the view for a new call | A flood of copies would cost the producers a signature check each, and a gateway that is cut off could not answer a resend. The lookup is now one cache line. |
| Slabs of payments | One parked payment would pin its whole slab, beyond the budgets that count it. |
| Encoding a receipt when the socket is written | A client that reads slowly would pin a batch for each answer. |
| Pooling the request and its call | It would save about 700 bytes and an estimated 0.3 µs. A mistake would give one client's answer to another. |
| Parsing one connection on several goroutines | Its reader takes about 3 µs per payment, which allows 300,000/s. |

The target of 8 µs in all is not shown to be met. With one gateway, the reader, the steps, the receipts and the writer summed to about 8 µs at 50,000/s and 12 at 20,000/s, where each wake-up serves fewer payments.
Two gateways at 20,000/s, one of them without calls, differed by 13.5 µs before and 13 after, in one run each that did not control which one relayed the log.
What remains is flat: no function has over 0.35 µs, and the largest ones wait for memory.

## Through each interface

a91fc4e against 4303573, alternately, three runs of 7 s each from a cold start: 32 vCPUs of an AMD EPYC, loopback, no TLS to the clients, 200,000 wallets, `--resend-budget 0.1`.
The newer commit also has the vector recovery and the cheaper replicas, so **these gains are not this work's alone.** The host withheld CPU time in the first pair.

| Load | Confirmed/s, before | After | Gateways' cores, before | After |
| --- | --- | --- | --- | --- |
| One sender on one WebSocket, 200,000/s | 58,000; 80,000; 82,000 | 112,000; 80,000; 151,000 | 2.1 to 2.3 | 1.6 to 2.5 |
| One HTTP request per payment, 80,000/s, 4 gateways | 76,000; 75,000; 79,000 | 80,000 in all three | 8.0 to 8.2 | 7.9 to 8.2 |
| HTTP batches of 100, 150,000/s, 4 gateways | 135,000; 148,000; 148,000 | 150,000 in all three | 4.2 to 5.9 | 3.6 to 3.9 |
| `--wallet-calls` on a private chain, 40,000/s | 34,000; 35,000; 36,000 | 35,000; 37,000; 38,000 | 13.9 to 14.3 | 12.8 to 13.2 |

Only the batches had a p99 near 100 ms: 118, 61 and 69 ms after.

- **An HTTP request is the worst gap, and it is not closed.** A payment costs the gateways about 100 µs that way, and 25 in a batch. On the Xeon, 40 of its 59 µs were on the request's goroutine, and only 18 of those in the handler: the rest is the kernel and the HTTP library.
  A wallet makes three requests, so 50,000 wallet payments a second are out of reach on one machine. HTTPS was not timed.
- **The runs over HTTP had misses,** probably the generator's own: it failed a call when its 1,024 connections to a node were in use, which at 20,000/s is any latency above 51 ms.
- **The one sender fell behind at once in every run, with no node near its CPU limit.** [sender-queues.md](sender-queues.md#the-single-sender-had-two-causes) has the causes. At the time none was found. The likely one is an early refusal, after which the generator resends at a bounded rate. These runs precede [holding](holding.md).
