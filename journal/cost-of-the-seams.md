# What the three seams and the fixes cost

Protobuf messages, entry format 3, effects, one ledger per producer, the membership type, access rules and the marks of repeats were landed together, with no speed work. The question was whether the main job got slower. It did not, within the spread.

One machine with 32 vCPUs (AMD EPYC) and nothing else on it, the default devnet, a cold start, `scripts/benchmark --rate RATE --duration 12s`. The two builds alternated, three runs each. Every run passed every check.
The fsync was not measured again; it was 0.40 to 0.45 ms on such machines. The host made the vCPUs wait for 5, 14 and 19 s in the rounds of 872b478, and for 1, 67 and 2 s in those of 4820c81.

| Payments/s | Build | p50, ms | p99, ms | Cores, all nodes |
| --- | --- | --- | --- | --- |
| 3,000 | 872b478 | 4.0, 3.8, 3.9 | 7.8, 6.6, 7.3 | 7.7, 7.1, 7.3 |
| | 4820c81 | 3.8, 4.0, 3.8 | 6.5, 7.1, 6.4 | 6.9, 7.2, 7.0 |
| 100,000 | 872b478 | 17, 16, 16 | 113, 69, 72 | 19.0, 16.0, 16.2 |
| | 4820c81 | 16, 18, 16 | 50, 40, 81 | 15.4, 17.1, 15.5 |
| 150,000 | 872b478 | 22, 21, 24 | 140, 120, 118 | 22.1, 21.4, 21.2 |
| | 4820c81 | 19, 25, 19 | 100, 135, 98 | 20.7, 21.1, 21.0 |

In an earlier series against ec106dd, 15 s each, the three producers held 912 to 937 MiB at 3,000/s instead of 1,336 to 1,416. At 100,000/s the twelve gateways held 10,800 MiB instead of 10,050, probably because `Payment` has grown.

## Seeds

253de17 passed 30,000 fresh seeds of three producers, from 700,000,000 on, with no violation and a worst seal gap of 1.384 s.
