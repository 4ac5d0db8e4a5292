# What the fixes cost in speed

d2651fa against 0460b08, on one otherwise idle machine with 32 AMD EPYC cores, all 20 processes and the load generator on loopback. The fsync time was not measured.
Each run was `scripts/benchmark --rate RATE --duration 12s`, three times for each commit, alternating. Every run passed all checks.

| Payments/s | Commit | p50, ms | p99, ms | Cores, all nodes |
| --- | --- | --- | --- | --- |
| 3,000 | d2651fa | 3.29, 3.00, 2.91 | 6.85, 5.24, 5.01 | 7.8, 7.0, 6.9 |
| 3,000 | 0460b08 | 2.93, 2.93, 2.99 | 4.95, 4.88, 5.17 | 6.9, 7.0, 7.2 |
| 60,000 | d2651fa | 13.7, 13.0, 12.6 | 48.4, 69.7, 26.9 | 13.8, 10.9, 10.7 |
| 60,000 | 0460b08 | 13.3, 13.0, 12.9 | 29.4, 34.8, 33.9 | 11.4, 11.2, 11.0 |

The difference is within the spread of the runs. The first run of d2651fa waited most for the host's CPUs. The costs in availability are in each bug's own entry.

## With the stored certificate

The leader now stores a certificate before it sends it (loss-15). d2651fa against 62d5158, by the same method. Every run passed all checks.

| Payments/s | Commit | p50, ms | p99, ms | Cores, all nodes |
| --- | --- | --- | --- | --- |
| 3,000 | d2651fa | 3.25, 3.10, 2.78 | 6.55, 5.55, 4.87 | 7.7, 7.2, 6.5 |
| 3,000 | 62d5158 | 3.85, 4.17, 3.82 | 6.66, 7.20, 6.74 | 6.9, 7.3, 6.9 |
| 60,000 | d2651fa | 13.7, 13.3, 12.3 | 42.3, 24.5, 33.2 | 13.5, 11.9, 10.5 |
| 60,000 | 62d5158 | 17.3, 12.2, 12.8 | 53.6, 28.4, 28.4 | 13.8, 10.2, 10.6 |

At 3,000/s the median p50 rose by 0.75 ms and the median p99 by 1.2 ms. At 60,000/s the medians are within the spread. The first run of 62d5158 waited 63 s in all for the host's CPUs, and no other over 13 s.

## With TLS signatures and the limits of small requests

d2651fa against c70f5ba, by the same method. Every run passed all checks.

| Payments/s | Commit | p50, ms | p99, ms | Cores, all nodes |
| --- | --- | --- | --- | --- |
| 3,000 | d2651fa | 3.12, 2.77, 3.01 | 6.74, 4.71, 5.33 | 7.5, 6.4, 7.0 |
| 3,000 | c70f5ba | 3.87, 3.55, 3.94 | 6.86, 6.33, 6.96 | 7.1, 6.8, 7.3 |
| 60,000 | d2651fa | 13.8, 12.0, 13.4 | 69.5, 32.9, 33.0 | 13.9, 10.3, 11.5 |
| 60,000 | c70f5ba | 12.3, 13.4, 13.5 | 26.0, 29.6, 28.6 | 10.2, 11.0, 11.3 |

The difference to d2651fa is about that of 62d5158.

## With the leader's confirmation of keys, stored heartbeats and paced input

d2651fa against bff7053, by the same method. Every run passed all checks.

| Payments/s | Commit | p50, ms | p99, ms | Cores, all nodes |
| --- | --- | --- | --- | --- |
| 3,000 | d2651fa | 3.05, 2.88, 2.83 | 5.59, 5.14, 4.77 | 7.3, 6.8, 6.6 |
| 3,000 | bff7053 | 3.80, 3.74, 3.69 | 6.41, 6.43, 6.55 | 7.1, 7.1, 7.1 |
| 60,000 | d2651fa | 13.4, 12.3, 12.0 | 31.6, 29.8, 24.3 | 13.3, 10.6, 10.3 |
| 60,000 | bff7053 | 13.9, 13.0, 13.1 | 28.7, 29.8, 33.3 | 11.3, 10.8, 10.7 |
