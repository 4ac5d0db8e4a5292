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

## Audit 3: build 378ef53, schedule seed 4

**It found two wrong answers,** both `unknown` for an accepted payment. The checks of the five promises held at both rates, no check found lost data, and no node exited by itself.

| | 3,000/s | 100,000/s |
| --- | --- | --- |
| Sent / final / rejected | 2,674,395 / 2,471,017 / 4 | 89,111,852 / 74,481,477 / 241 |
| Checks that held, of 22 | 22 | 18 |
| Corruptions of the record that were reported | 35 of 35 | Not run |
| Clock error; the producers' steal time | 31 ms; 5 to 13% | 34 ms; 4 to 6% |

| Promise | Check | 3,000/s | Cases | 100,000/s | Cases |
| --- | --- | --- | ---: | --- | ---: |
| 1. A seal every 1.5 s | `seal-gap` | Held, worst 1.160 s | 887 | Held, worst 1.186 s | 889 |
| 2. A preconfirmation is durable | `durability` | Held | 160,408 | Held | 3,727,146 |
| | `preconfirmation-proofs` | Held | 82,844 | Held | 72,174 |
| 3. Honored, or void in 5 s | `honored-or-void` | Held | 1,828,713 | Held | 49,395,506 |
| | `void-delay` | Held, worst 0.846 s | 5,271 | Held, worst 1.185 s | 165,987 |
| | `void-marks` | Held | 56,574 | Held | 56,853 |
| 4. One outcome in 30 s | `one-outcome` | Held | 7,403,667 | Held | 222,729,620 |
| | `outcome-delay` | Held, worst 9.891 s | 2,461,629 | Held, worst 28.968 s; 14 undecided | 73,766,411 |
| 5. No frozen view | `frozen-view` | Held | 447,313 | Held | 14,516,539 |
| True answers | `send-answers` | Held | 2,967,814 | Held | 110,542,640 |
| | `statuses` | Held | 242,151 | **Violated: 1** | 1,177,402 |
| | `reads` | Held | 194,865 | Held | 1,585,934 |
| Proofs and keys | `proof-availability` | Held | 68,926 | Held | 60,903 |
| | `finality-proofs` | Held | 44,919 | Held | 40,760 |
| | `key-changes` | Held | 87,456 | Held | 76,625 |
| Blocks and money are kept | `chain` | Held | 2,473,611 | Held | 74,484,371 |
| | `scrub` | Held, worst 20.443 s | 3 | No case | 0 |
| | `accounts` | Held | 200 | Held | 200 |
| Readers | `sequence-readers` | Held | 1,149,056 | **Violated: 2** | 344,764 |
| | `payment-readers` | Held | 281,341 | Held | 5,225,272 |
| | `heartbeats` | Held | 1 | **Violated: 1** | 19 |
| The run is valid | `record` | Held | 1,539 | Held | 1,123 |

Simulator seeds 53000001 to 54000000 gave 1 violation, and a worst seal gap of 1.451 s. Findings 2 to 4 are at 100,000/s.

| Finding | Evidence | Class |
| --- | --- | --- |
| 1. In seed 53724791, gateway-0 answered `unknown` with a quorum at 6.972 | Producer-0, cut off until 6.197, had accepted the payment solo. Producer-1 was down. The request arrived at 6.353, and the rejection notice at 6.364. | Wrong answer |
| 2. Producer-1 answered `unknown` with a quorum at 221.2 | Producer-2 had accepted the payment solo, and its twin became final. The request was sent at 219.8, 3.3 s after the last fault on producers. Producer-2 was saturated, and said `rejected` at 223.9. | Wrong answer, cause unknown |
| 3. No heartbeat from gateway-5 for 805 ms, at 705.3 | No fault was in force. The reader stalled for 150 ms of it. The gateway had 35% steal time, and logged no loss of freshness. | Missed deadline, cause unknown |
| 4. Two of five sequence readers had not finished 45 s after the load | They were at blocks 863 and 674 of about 868, and advancing without a gap or repeat. The slower one's machine had 33% steal time. | Missed deadline of the rig; the gateways or the readers were slow |

- At 100,000/s, 14 payments were rejected, but no status poll was answered in time to show whether within 30 s. In all, 23 were final or seen rejected only after 30 s.
- A wiped producer regained about 0.7 blocks a second at 100,000/s. For missing blocks, the guard refused nine disk faults of producers, including all four corruptions.
  Two old disks, a wipe and a replacement of producers ran, and no block was missing at the end. No refusal named under-replicated blocks.
- Ending a producer's slow disk took from 780 to 796.7. The log says 783, which excuses nothing more.
- The auditor read e0a8bf7 and 833ed98, which it did not write, and found their assertions as strict. With the second, three cases no longer restart by chance without an index file.

## Changes after audit 3

The product's author added this section. **No audit has run on these changes.**

- a4ff009 fixes [the seed](simulator.md#seeds-of-the-audits): a burst of probes at a handover put the new leader out of reach.
- The `unknown` at 100,000 payments/s may have the same cause, because the holder took over at 220.462 s, during the query. A stall of the holder would do too, and its later answers did not undo the verdict; since 0114a0a they do.
  Neither cause is confirmed. The payment's producer was also resubmitting 827 abandoned batches, and whether it still listed them as unresolved was not examined.

## Faults applied

Skipped faults are in parentheses.

| Kind | Audit 1, 3,000/s | Audit 1, 100,000/s | Audit 2, 3,000/s | Audit 2, 100,000/s | Audit 3, 3,000/s | Audit 3, 100,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| Power loss; of every node | 9 (1); 2 | 9 (1); 2 | 7 (3); 1 | 7 (3); 1 | 10; 2 | 10; 2 |
| Replaced machine | 2 | 2 | 2 | 2 | 2 | 2 |
| Empty / old / corrupt disk | 12 / 17 (1) / 13 (2) | 7 (3) / 7 (4) / 4 (3) | 16 (1) / 22 / 12 | 9 (3) / 8 (4) / 5 (2) | 16 / 16 / 19 (1) | 7 (3) / 9 (2) / 3 (5) |
| Slow / full disk | 3 (1) / 9 | 3 (1) / 3 | 2 (2) / 11 | 2 (2) / 4 | 4 / 9 | 4 / 5 |
| Kill / stop / pause | 37 / 11 (1) / 21 | 31 / 8 / 14 | 35 / 11 / 20 | 31 / 7 / 9 | 37 / 12 / 17 | 30 / 5 / 10 |
| CPU starvation / clock step | 10 / 11 | 6 / 6 | 9 / 11 | 9 / 7 | 11 / 11 | 13 / 9 |
| Cut / one-way cut / loss / freeze | 36 / 8 / 11 / 13 | 28 / 5 / 5 / 9 | 28 / 12 / 12 / 16 | 22 / 9 / 10 / 7 | 30 / 12 / 20 / 14 (1) | 20 / 4 / 6 / 12 |

## Not established by any audit

- At 100,000/s, the block files were on a file system that keeps unsynced writes in a power loss. All other data lost them.
- No link delay was applied, because the kernel has no netem.
- At 100,000/s, `scrub` never had a case.
