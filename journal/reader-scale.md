# Readers and reads at scale

## Problem

The target is 2,000 full-stream readers, 100,000 address subscriptions and 100,000 reads/s beside 3,000 payments/s, with a
preconfirmation p99 within 20 ms, on one 32-vCPU machine that also runs the load generator. On an idle machine the p99 was 38 ms.

"Idle" below is a 32-vCPU AMD EPYC VM that ran nothing else. "Shared" is one of the same kind on which other jobs ran builds and tests,
so only its CPU figures are comparable. Latencies are p50 / p99 / p99.9 in ms. Unless a line says otherwise, a figure is one run of 8 s.

## Roofline

| Load | Work | Cores, both ends |
| --- | --- | --- |
| 2,000 readers, bytes | 6 million payments/s of 235 bytes in JSON: 1.4 GB/s, copied three times at about 8 GB/s | 0.5 |
| 2,000 readers, writes | One per reader and pause. A loopback write and its read measured 10 and 15 µs on this VM, with the wake-up. | 5 at a pause of 10 ms, 2.5 at 20 ms |
| 100,000 reads/s, parsing and lookup | About 3 µs each | 0.3 |
| 100,000 reads/s, one write each | The same 25 µs, twice | 5 |
| 100,000 addresses | One map lookup per payment | 0 |
| 100,000 subscriptions | 333,000 heartbeats/s of 270 bytes | 0.3, if they share writes |

Writes and wake-ups dominate, not bytes or JSON. The binary stream therefore costs the same as JSON here: 5.8 against 5.7 gateway cores,
and 7.0 in the generator for both. Its gain is on a real link.
