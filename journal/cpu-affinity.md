# Where the milliseconds go, and CPU affinity

## Problem

At 3,000 payments/s the p99 was 7.2 ms against a goal of 5, and profiles were flat. Runs below are single runs of 8 s on an idle 32-vCPU
EPYC virtual machine, as p50 / p99 in ms. The host's other tenants moved the p99 of one build by 1 to 2 ms between runs, and runs with much
steal time are left out, so only the medians and the repeated effects count.

## Finding the time

A build with a timestamp at each send, receive, write and answer gave these means for the middle half of the payments, in µs:

| Stage | Before | With affinity |
| --- | --- | --- |
| Gateway to leader | 184 | 140 |
| Sender recovery, and the wait for a step | 234 | 176 |
| Wait for the next batch, and signing it | 423 | 334 |
| Leader to relay to third broker | 443 | 258 |
| Broker's check, and the wait for its disk | 307 | 249 |
| Write and fsync | 483 | 483 |
| Third ack back to the leader | 501 | 321 |
| Certificate, gateway, answer | 540 | 374 |
| Outside the gateway: the generator and the WebSocket | 530 | 420 |

No stage dominates. The scheduler's statistics did: the nodes ran for 10 cores and **waited in run queues for 9 more**, on a machine that was
two thirds idle. Its kernel packs woken threads onto busy CPUs. The baseline's 17 cores of load probably spread them, which would explain why
it had the lower p99.

## Options

| Option | Result | Kept |
| --- | --- | --- |
| None | 3.6 / 7.0, 3.7 / 7.4 | |
| One epoll thread per lane, with the links as coroutines | 3.7 / 8.3 in Go's poller, 3.6 / 6.7 holding its thread | No |
| The same, spinning for 2 ms after a message | 3.1 / 6.3 with `sched_yield`, 4.3 / 10.9 without; 4.5 more cores | No |
| Fixed CPUs: 3 per producer, 1 per other node | 2.8 / 7.2 | |
| The same with `GOMAXPROCS` 2 | 2.6 / 5.6 | Yes |
| The same with one thread per gateway | 2.6 / 5.2, 0.4 cores fewer | No: any long goroutine would stop the gateway. |
| Fixed CPUs and the epoll threads; and spinning | 2.9 / 7.4; 2.6 / 6.9 | No |
| Two CPUs per broker | 2.8 / 6.6 | No |
| The relay holds acks until a majority, and drops late ones | 2.7 to 3.0 against 2.9: not resolved | No |
| No garbage collection | 2.9 / 7.3 | No |
| A 300 µs time slice | 2.9 / 5.0 against 2.7 / 6.3 | Yes |
| One step per socket read, not per TLS record | Stalls of 3 to 4 ms on the acks' link left the tail's top entries | Yes |
| Entries streamed at once to every gateway that still waits | The last stage of the slowest 2% fell from 0.5 to 1.8 ms to under 0.2 ms | Yes |
| Broadcast heartbeats every 5 ms, not 3 | 2.6 / 4.4 against 2.8 / 4.6 | 4 ms: merchants wait for them. |
| At most 2, or 1, batches without acks, not 3 | 2.7 / 4.7; 3.0 / 7.3 | No |
| All that was kept, without the affinity | 3.8 / 6.4 | |
| All that was kept | 2.8 / 4.6, 2.9 / 5.0, 3.3 / 6.9 | |

Commit `724fc5a` holds the epoll threads and the ack filter as patches.

The wrong guess was that Go's hand-offs between threads were the cost. Removing them changed nothing while the kernel stacked the threads anyway.

The streaming change fixed a real stall. Acks are cumulative, so a certificate often names an entry after the payment's own. The gateway
lacked that entry until the next broadcast, and could not use the certificate.

## Decision

Fixed CPUs would cap every node, so a node leaves them when its use of them passes 90% for 25 ms, or when other processes fill them, and its
`GOMAXPROCS` follows. The first policy returned after 300 ms below 70%. At 60,000/s gateways then switched at every seal, and the p99 was 66 ms against
15 ms without affinity. The delay now grows fourfold with each quick release, up to 10 s.

Short slices for all nodes at all times raised the p99 under heavy load: 48 to 77 ms against 15 ms at 60,000/s, and 110 to 920 ms against 73 to 161 ms at
100,000/s, with unequal steal time. A node now has them only while it is confined.

On a host with 14 to 22% steal time, three runs with readers had a p99 of 86, 102 and 42 ms with affinity, and 30, 65 and 31 without: a confined thread
cannot leave a stolen CPU. A node therefore also leaves while its CPUs have over 3% steal time.

The goal of three times a bare 3-of-5 write, about 3.3 ms, is out of reach on this machine: the path has eight hops of 100 to 170 µs each, and the bare write has two.
Appending to the brokers directly would save two hops, but the log would no longer be behind the gateways.

## Across sites

With 30 ms between three sites, the median was 44 ms under the client's own leader and 104 ms under the others, one round trip too many. A
producer replaced a healthy log gateway only for one twice as fast, and a local gateway is just under twice as fast. With a quarter as the
threshold it was 74 ms for one remote leader, and about 95 ms for the other, whose host took more steal time than it gave CPU time.

## Removed

After the speed work, the p99 at 100,000 payments/s was 22 ms in most seconds and 40 to 110 ms in a few. The guesses were the handover, the snapshot, the bench's fetch of each block and the disk.
Switching off snapshots or the fetch left the spikes. Switching off the affinity removed them. A gateway then used 0.4 cores, so it went back to its one CPU after each delay.

Three rounds of 10 s on 32 EPYC vCPUs. The first row already has lower thresholds (leave at 60%, return below 30%), which did not suffice.

| 100,000/s | p99, ms | Cores, with the generator |
| --- | --- | --- |
| With affinity | 53, 28, 25 | 17.0, 14.6, 14.2 |
| Without | 23, 24, 23 | 13.9, 13.9, 13.6 |

The first pair had 2.8 against 0.6 core-seconds of steal time, and the second 2.6 against 0.4, so only the third is a fair comparison.

At 3,000/s with batches 4 ms apart, the affinity saved 0.5 of 5.5 cores and 0.4 ms of the median, with the same p99 of 8 to 9 ms. The tail under load matters more, so the package and `preferred_cpus` are gone.
Their last version is in the parent of the commit "Remove the CPU affinity".
