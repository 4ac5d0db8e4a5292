# The audits on separate machines

A model that wrote none of the product ran [the rig](../test/audit/README.md) against frozen builds. [audit-promises.md](audit-promises.md) maps each promise to the checks below,
and names those that no check covers.

## Setting and method

Two new chains ran at once for 15 minutes, with one virtual machine for each node and 4 GiB for each vCPU. Traffic went through tunnels that use the machines' own CPUs,
and processors differed by up to a factor of 2. The round trip and the fsync cost were not measured, so no number here is a figure of speed.

| Machines × vCPUs | 3,000 payments/s | 100,000 payments/s |
| --- | --- | --- |
| Producers, brokers, gateways | 3 × 3, 5 × 1, 12 × 2 | 3 × 8, 5 × 2, 12 × 3 |
| Verifiers | None | 3 × 6 |
| Load | 2 × 8, one with 400 readers that catch up | 5 × 8 |
| Wallets | 200,000 | 3,000,000 |
| Mean gap between random faults | 5 s | 10 s |

A seed fixed the overlapping faults before the run. A broker's and a producer's key changed during it. Every run ended before any analysis, and none was repeated.
Each complete record was checked twice: with the measured clock error, and with none. Each audit also ran 1,000,000 fresh simulator seeds. Times are seconds from the start of the load.

## Audit 1: build 68188ce, schedule seed 1

It found no wrong answer and no lost data on the machines, but left one payment's outcome undecided. No node exited by itself.

| | 3,000/s | 100,000/s |
| --- | --- | --- |
| Sent / final / rejected | 2,677,125 / 2,469,072 / 12 | 89,305,097 / 76,996,034 / 653 |
| Checks that held, of 22 | 22 | 19; `heartbeats` and `one-outcome` failed, and `scrub` had no case |
| Worst seal gap | 1.362 s | 1.308 s |
| Slowest void; void positions | 0.986 s; 3,323 | 0.935 s; 111,279 |
| Slowest seal or rejection | 9.49 s | 22.53 s |
| Corruptions of the record that were reported | 35 of 35 | Not run |
| Clock error; the producers' steal time | 43 ms; 2.5 to 11% | 45 ms; 4.8 to 31% |

Simulator seeds 51000001 to 52000000 gave [2 violations](simulator.md#seeds-of-the-audits), and a worst seal gap of 1.442 s.

| Finding, all at 100,000/s | Evidence | Class |
| --- | --- | --- |
| 1. No heartbeat from gateway-3 for 608 ms, at 192.5 | Three brokers and a verifier were paused. The gateway logged no loss of freshness, and answered a status in 16 ms meanwhile. The reader's process recorded no stall over 15 ms. | Missed deadline, cause unknown |
| 2. None from gateway-7 for 532 ms, at 520.7 | No fault was in force. It had no fresh source for 480 ms, and neither sent a heartbeat nor closed. | Missed deadline, fixed in 33a6204 |
| 3. A voided payment was neither final nor seen rejected, at 430.8 | Only readers saw it preconfirmed, and its twin became final. `collect` asked only about payments whose sender got an acceptance, and the nodes were destroyed before the check. | The rig's mistake, fixed in e78aafd; undecided |
| 4. A seal gap of 6.3 s at 343.9, in the first check | Every node was without power. The fault log paired one power loss with an earlier restart. The same record held with the pairing corrected. | The auditor's mistake |

- A wiped producer downloaded only 0.5 blocks of history a second, about 6 MB/s, at 31% steal time. The guard therefore refused six disk faults of producers.
  So at 100,000/s no producer had an old or corrupt disk, and none drew CPU starvation.
- A slow replacement of a machine delayed four faults by 33 to 68 s, and cost one power loss and one slow disk.
- Two rehearsals of 80 s each had a late heartbeat (549 ms, 1.39 s), and one had a reader that did not finish. The 400 readers probably saturated the observer's machine, so the audits gave them their own.
- A second model read the rig's commits a28775f and e78aafd, and found them at least as strict.

## Audit 2: build ec6e37e, schedule seed 2

**This audit is incomplete.** All checks held at 3,000/s. At 100,000/s the load and the collection ended, but the auditor had overrun its budget of machine time,
and released the machines before the check ended. The calls and final payments were lost, so no answer at that rate was compared with the chain's payments.

| | 3,000/s | 100,000/s, from the saved part of the record |
| --- | --- | --- |
| Sent / final / rejected | 2,690,465 / 2,489,282 / 19 | Unknown / 61,408,151 / unknown |
| Checks that held, of 22 | 22 | `seal-gap`, `void-marks`, `chain`, `heartbeats`; `scrub` had no case, and 17 have no verdict |
| Worst seal gap | 1.126 s | 1.240 s |
| Slowest void; void positions | 1.024 s; 3,265 | 0.823 s; 66,926, with the readers' events of only the first 343 s |
| Slowest seal or rejection | 8.72 s | Unknown |
| Corruptions of the record that were reported | 35 of 35 | Not run |
| Clock error; the producers' steal time | 44 ms; 22 to 25% | 52 ms, checked with none; 17 to 39% |

Simulator seeds 52000001 to 53000000 gave 1 violation, and a worst seal gap of 1.436 s.

| Finding | Evidence | Class |
| --- | --- | --- |
| 1. Seed 52455745 showed no new height for 1.514 s | Producer-2 could not send to its peers, and sealed block 4 as a follower at 3.386. The quorum sealed block 4 at 4.013, and no block 5 existed at 4.9. | Missed deadline |
| 2. At 100,000/s, a producer counted nearly its whole history as under-replicated | The guard read 39 blocks at 39 s, and 286, 345, 496, 512 and 775 later. At the first reading no fault had been in force for 15 s. | Observation, cause unknown |
| 3. At 100,000/s, a block that was corrupted at 447 was found only at 906 | The collection's read found it, and it was repaired in 7.6 s. That producer restarted several times in between, so `scrub` had no case. | Observation |
| 4. At 100,000/s, three heartbeat gaps were 594, 645 and 534 ms | The reader's own process stalled for 192, 345 and 227 ms of them, which the check has always subtracted. | The rig's machine |

- An interruption of the auditor dropped three power losses, one of them of every node, and two slow disks at both rates.
  The log at 3,000/s still listed a producer's slow disk from 211 to 226, which could excuse an answer. That interval has no late heartbeat and no `unknown` status on the observer.
- Because of finding 2, the guard refused six disk faults of producers at 100,000/s, where again no producer had an old disk. It also refused the replacement at 40 s, which could not be skipped.

## Faults applied

Skipped faults are in parentheses.

| Kind | Audit 1, 3,000/s | Audit 1, 100,000/s | Audit 2, 3,000/s | Audit 2, 100,000/s |
| --- | --- | --- | --- | --- |
| Power loss; of every node | 9 (1); 2 | 9 (1); 2 | 7 (3); 1 | 7 (3); 1 |
| Replaced machine | 2 | 2 | 2 | 2 |
| Empty / old / corrupt disk | 12 / 17 (1) / 13 (2) | 7 (3) / 7 (4) / 4 (3) | 16 (1) / 22 / 12 | 9 (3) / 8 (4) / 5 (2) |
| Slow / full disk | 3 (1) / 9 | 3 (1) / 3 | 2 (2) / 11 | 2 (2) / 4 |
| Kill / stop / pause | 37 / 11 (1) / 21 | 31 / 8 / 14 | 35 / 11 / 20 | 31 / 7 / 9 |
| CPU starvation / clock step | 10 / 11 | 6 / 6 | 9 / 11 | 9 / 7 |
| Cut / one-way cut / loss / freeze | 36 / 8 / 11 / 13 | 28 / 5 / 5 / 9 | 28 / 12 / 12 / 16 | 22 / 9 / 10 / 7 |

## Not established by any audit

- At 100,000/s, the block files were on a file system that keeps unsynced writes in a power loss. All other data lost them.
- No link delay was applied, because the kernel has no netem.
