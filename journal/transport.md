# Links between nodes, and the devnet's fault proxies

## Problem

A preconfirmation crosses about eight links within a p99 of 5 ms, so a hop must cost tens of microseconds with mutual TLS on.
Preconfirmations must also return within 500 ms of a healed partition, however long it was. And the same timeouts must leave a link alone
when it has 2 s of delay each way, or when its node is starved on two cores.

All figures are from one 32-vCPU AMD EPYC virtual machine that other work was loading (load average 3 to 7, unless stated).

## Framing: TLS over TCP with a length prefix

The state machines want best-effort datagrams that never block. gRPC streams would add HTTP/2 flow control and a second writer goroutine, and
would still need our own bounded queue and redial policy. They were not built, so there is no number for them.

A link has one queue of message pointers and one writer, which encodes all that is queued into one TLS write. The reader decodes frames of up to 16 KiB in its read buffer.

`go test ./internal/network/transport -run '^$' -bench .`, a message with one 120-byte payment, echoed on loopback within one process:

| Case | Runs |
| --- | --- |
| round trip, p50 | 80, 78, 72 µs; ten minutes later 26, 26, 26 µs |
| round trip, p99 | 256, 235, 294 µs; later 433, 437, 456 µs |
| 1,000 in flight, per round trip | 4.5, 4.1, 4.0 µs (about 480,000 messages/s on one link) |

The two sets are the same code on the data path, so the spread is the machine's. Writing from `Send` would save one goroutine wake-up, but would put a
system call on the caller's event loop. It was not tried.

## Recovery from a silent partition

TCP's retransmission timeout doubles for as long as a cut lasts, and a lost SYN is first repeated after 1 s. So neither the old connection nor one
pending `connect` returns quickly. The dialer starts a new `connect` every 75 ms. Their timeouts follow the ruler sequence (250 ms for every second one, 500 ms for
every fourth, up to 8 s), so about 12 are pending and a slow link still connects.

The question was when to give up the old connection. Test: two network namespaces joined by a bridge, the bridge port detached for the cut, one message every 2 ms.
The figure is the time from the heal to the first new message, in ms, worst run (number of runs).

| Design | Cut of 0.45 s | 0.9 s | 1.7 s | 5 s | 20 s |
| --- | --- | --- | --- | --- | --- |
| A. Redial only after the 2.5 s timeout | 129 (3) | 126 (3) | 1,639 (3) | 68 (3) | 72 (3) |
| B. Dial a replacement after 0.5 s of silence; cancel it if the old link is heard | 376 (3) | 25 (3) | 812 (3) | 71 (3) | 36 (3) |
| C. As B, but do not cancel once a `connect` has gone unanswered | 29 (8) | 79 (8) | 77 (8) | 70 (8) | |
| D. Probe with one `connect`; replace only, and then always, if it is unanswered | 429 (8) | 61 (8) | 78 (8) | 79 (8) | |

- B was the first design, and its 812 ms was a wrong guess: hearing the old link does not mean that it works. Each direction has its own backoff, and the
  outbound one can stay stuck after the inbound one has recovered.
- B and C failed a unit test under the race detector by losing messages. Encoding an 8 MiB message stalled the process for longer than 0.5 s, the handshake of the replacement
  won the race, and the swap dropped what was in flight. On a starved machine that would also be a storm of handshakes.
- D is the design in use. A paused or starved node's kernel still answers a `connect`, which tells it from a partition. With a plain 75 ms timeout on the probe, its test
  failed five times in six beside the test that stalls the process. With the timeout counted in five steps, so that a stall uses up only one, it passed eight times in eight.
- **Known miss:** a cut of about 0.4 to 0.6 s ends before the link is suspect, and can cost one more retransmission timeout: the 376 and 429 ms above. C has the same window and did not hit it.
  Closing it needs keepalives at a higher rate, which the next table argues against.

Silence is counted in ticks, not time, for the same reason: a process that was paused loses ticks, and reads its input before it blames a link.

Cost of 192 links (12 gateways, 8 targets, 2 lanes) with both ends in one process, in CPU seconds per second:

| State | `GOMAXPROCS=2`, pinned | `GOMAXPROCS=32` (two runs) |
| --- | --- | --- |
| idle, a keepalive every 200 ms each way | 0.12 | 0.38, 0.48 |
| all cut | 0.28 | 0.48, 0.59 |
| all targets down | 0.26 | 0.51, 0.59 |
| time until all 192 are back after a heal | 256 ms | 86, 120 ms |
| time until 12 gateways reach a started node, worst of 8 | 110 ms | 82, 99 ms |

The kernel here has no netem, so delay and loss were tested only through the devnet's proxies, where TCP's own handshake is not delayed.

## Who chooses among overlapping attempts

If every completed handshake became the link, the accepting side could install one that the dialer had already dropped for another. So only TLS handshakes
race. The dialer sends its hello on the winner alone, and the hello has an attempt number so that a late one cannot replace a newer link.

## A second process with the same identity

The hello carries a random incarnation. Another incarnation is refused while the current link is alive, and a killed process's link closes at once. If every refused process exited,
two that start together could each win some links and both exit. So the hello also carries the uptime, and only the younger process gets the verdict that makes it exit.

## Fault proxies

- **Identifying the dialer.** TLS 1.3 encrypts the client certificate, source addresses other than 127.0.0.1 are not portable, and a name in the ClientHello would be a test hook.
  One port per ordered pair needs none of these: 112 ports for 12 gateways, 400 for 48.
- **Cost.** `BenchmarkRoundTrip` in `faultproxy`, mean round trip: 89 to 104 µs relayed as bytes and 114 to 126 µs with TLS terminated, beside 51 to 53 µs direct.
  The supervisor of an idle devnet uses 0.7 cores of 32, or 0.2 to 0.3 when the devnet is pinned to two (load average about 90). Measure performance without `--faults`.
- **A dead target.** Closing each connection at once would make all its dialers start 13 TLS handshakes a second, so the proxy holds it for 500 ms and polls the target from one goroutine.
- **Loss.** Stalling every lost write for 200 ms would leave a busy link always behind at 1% loss, which fast retransmit does not. The first loss of a segment costs a round trip plus 10 ms, and only repeated losses cost timeouts.
- **Freeze.** A producer appends through few gateways, so a record per gateway would leave most with nothing to answer. The window is recorded across all gateways and copied at the freeze.

One run on the idle 20-process devnet, with a load average between 50 and 150:

| Fault | Gateway links lost | All gateways preconfirming after the heal |
| --- | --- | --- |
| gateways cut from everything, 1 s | 0 | 248 ms |
| the same, 12 s | 192 | 710 ms |
| all gateways frozen, 4 s | 0 | 140 ms |
| 2 s of delay each way to the brokers, 8 s | 0 | 290 ms |
| 100 ms of delay each way, 4 s | 0 | 192 ms |
| 5% loss to the brokers, 5 s | 0 | 72 ms |
| 30% loss to the brokers, 8 s | 5 | 147 ms |

## The `socket` package alone

Three alternating runs of 10 s at 3,000 payments/s on 32 vCPUs, with `RawSyscall6` and with `Syscall6`, which tells the scheduler as `net` does.
The nodes used 8.28, 7.32 and 8.18 cores against 10.41, 9.21 and 10.44, with p99s of 6.8, 5.8 and 6.5 ms against 7.7, 5.7 and 6.4. The package saves a fifth of the CPU time, so it stays.

## Long messages

TLS writes each record of 16 KiB with a system call of its own. Collecting the records of a message into one call was tried with echoes of 160 KiB, in three alternating runs: system time fell by a fifth, user time rose as much,
and the round trip went from 480 to 660 µs, because the receiver no longer decrypts while the sender encrypts. It was not kept.

A link kept buffers of at most 512 KiB, and at 300,000 payments/s brokers allocated three times the bytes that they stored. The bound is now 1.5 MiB. That was not timed alone.
