# Idle subscribers

**Problem.** A nearly idle `payments` subscriber cost a gateway 52 KiB and 75 µs of CPU a second, so 13,500 saturated a core, and a pause of the producers of 1.2 s closed them all.
The targets, with a heartbeat every 15 s, were 12 KiB and 5 µs.

**Roofline.** A loopback write costs about 10 µs, which is under 1 µs a second. A goroutine that waits for a socket needs 2 KiB, and the session, its contexts and the subscriber about 4.

## Changes

| Change | Why | Its own gain |
| --- | --- | --- |
| `heartbeatMilliseconds`, with one group of shards for each value | A write every 300 ms was nearly all of the CPU time. | 49 times fewer writes at 15,000 |
| A ping only after 15 s without a write | It and its pong would cost more than the heartbeat. | Not timed alone |
| A connection with at most 8 bursts a second waits for one byte on a new goroutine, and its writer runs only while it has frames. | The 16 KiB read buffer and two grown stacks | 31,290 to 7,647 live bytes, with a minimal client's: `TestIdleWebSocketKeepsNoBufferAndNoWriter` |
| The handshake's header buffer returns to its pool. | fasthttp drops it if the hijacked connection outlives the handler. | 64 KiB less garbage per handshake, which leaves 18 KB |
| The wait for a fresh source starts when the feed first finds it stale. | A gateway that had been paused closed every connection before its first probe could return. | `TestPauseOfTheGatewayDisconnectsNobody` |
| A member that leaves the feed continues from the feed's position. | Its own was that of its last heartbeat. | In the test, 23 block loads became fewer than 10. |
| The SDKs add up to a third of the gap to each reconnect. | Their first retry came within 25 ms. | See the herd below. |

Reading one byte works beneath TLS too, where a readable socket says nothing about buffered records. It costs a system call, so a busy connection keeps its buffer.
Pipelined calls took 3.05 µs before and 3.14 after, the means of six alternating runs that each ranged over 0.3 to 0.5. Starting the writer on the worker pool gave 3.12, and was dropped.
An event loop without a goroutine per connection would save 2 KiB more, and was not built.

## Result

`experiments/idlesubscribers` held 13,500 subscriptions of the Go SDK, about all that a limit of 20,000 open files allows, on the one gateway of a private devnet that took 200 payments/s.
All nine nodes shared one core of a Xeon whose other cores were busy, over loopback without TLS. All subscriptions shared one token, which otherwise adds about 600 bytes each. One run.

| Phase | Gateway's resident memory | Its CPU | Per subscriber | Reconnects |
| --- | --- | --- | --- | --- |
| No subscriber | 141 MiB | 0.109 cores | | |
| The 15 s after all had connected | 318 MiB | 0.155 | 13.4 KiB, 3.4 µs/s | 0 |
| After a pause of the producers of 1.2 s | 302 MiB | 0.174 | 12.2 KiB | 0 |
| After a pause of the gateway of 3 s | 302 MiB | 0.193 | 12.2 KiB | 0 |
| The 7 s after a kill and restart of the gateway | 517 MiB | 0.445 | | 13,500 |

The CPU target is met, and that for memory nearly. The resident figure includes the collector's headroom, and excludes the kernel's sockets.

**"A herd delays no payment" is not shown.** While 13,500 returned within 5 s, the worst second's p99 was 761 ms, against about 30 before. The one core was saturated, and the payments' nodes shared it.
At 2,000 new connections a second it was 114 ms. A connection costs the gateway about 150 µs, so the herd needs 0.4 cores. Nothing in the gateway paces handshakes yet: a backlog of them holds 64 KiB each,
which is the likely cause of the 517 MiB. The next step is a run with a core for each node, and then turns for handshakes, as reads have. WSS was not measured.

A first attempt failed in two ways. One IP address may hold only half of the port. And a `client.Client` per subscriber keeps the HTTP connection of its `zanzibar_getGenesis` for 20 s, which costs the gateway a header buffer of 64 KiB.

## With TLS, at the limit of open files

13,900 subscriptions, the most that a limit of 20,000 open files allows, arrived at 2,000 a second, on four busy cores of a Xeon without payments. The CPU time is that of the next 15 s, less that of the empty gateway. One run each.

| | Live heap and stacks | Heap goal and stacks | CPU |
| --- | --- | --- | --- |
| WebSocket | about 8 KiB | 9 KiB | 2.4 µs/s |
| Over TLS | 17 KiB | 20 KiB | 2.5 µs/s |

**Over TLS the target of 12 KiB is missed.** By a heap profile, `crypto/tls` keeps 6.3 KiB for each connection, in its two input buffers, its ciphers and its state, and its read doubles the stack to 4 KiB. Only a proxy that ends TLS avoids that.

The resident size is no measure of a subscriber: it ended at 286 to 709 MiB in like runs without TLS, before and after these changes, and rose in steps of 150 and 350 MiB.
The likely cause is that the heap's goal jumps when a small live heap grows under a high percentage, and that `heap.Region` maps the goal at once.

Under this load a pause of the gateway of 3 s closed no connection. With the producers paused, the last one was closed after 15.8 s.
A review found one bug, [api-36](bugs/api-36-resumed-phone-gets-no-checkpoint.md). Herds are in [polls-and-herds.md](polls-and-herds.md).

That cause is [fixed](heap.md#a-goal-from-a-stale-percentage), but a herd of 13,000 at 4,000 a second still left 25 to 36 KiB resident for each, against 27 to 39 (three runs each on three busy cores).
In one such run 266 MB were live during the herd and 100 after it, probably for the header buffers of the waiting handshakes. Waiting beneath TLS would save 2 KiB of stack, of 17, and so was not built.
