# crash-52: one gateway's pause collapses an HTTP load behind HAProxy

**Found by** a model testing congestion. The balancer's part is fixed. The collapse is **open**.

**How it shows.** Senders with many payments in flight use HTTP batches of 20, and one of five gateways pauses for 3 s. The goodput falls to nothing, and stays there.

**Cause.** Batches that wait for a nonce fill the bench's 1,024 connections, so their predecessors wait for a connection, time out, and leave new gaps. HAProxy also retried each request five times after its client had left.

**Fix of the balancer.** `option abortonclose`. A first attempt had it in the backend section, where HAProxy 2.6 accepts and ignores it. It works in `defaults`.

One run each, with all processes on three cores of a host whose load average was about 200:

| Offered | Build | Confirmed per second, from 15 s after the pause | HAProxy's retries and memory |
| --- | --- | --- | --- |
| 16,000/s | df36867a | 354 | 75,229; 2,149 MiB |
| 16,000/s | `abortonclose` | 0 | 2,206; 198 MiB |
| 16,000/s | Also 8,192 connections | 5,385 | 15,059; 1,443 MiB |
| 11,000/s | `abortonclose` | 10,961 | 4; 237 MiB |
| 11,000/s | Also 8,192 connections | 10,904 | 712; 591 MiB |

**Why the pool is unchanged.** The larger one did not restore the goodput, though those cores may have been the limit. It only moves the threshold, would help no real client, and changes the load of every fault test.
A fix would keep connections for each sender's lowest open nonce, or make a gateway hold such batches for a shorter time when many wait.

**Tests.** `TestHAProxyDoesNotRetryForAClientThatHasLeft`. `TestKnownIssueWaitingPaymentsKeepTheirPredecessorFromAConnection` is expected to fail.
