# The audit on one machine

[The rig](../test/audit/README.md) ran twice on a devnet of 20 nodes with 100,000 wallets, on a busy machine. The plan was `--rate 3000 --duration 15m`, and the herd had 50 readers.
Neither run was repeated. No check found a violation, but `heartbeats` had only 2 cases in each, and `key-changes` none in the first.

| Measure | b12e7ef | d227079 |
| --- | --- | --- |
| Seed; cores | 31; 16 | 47; 14 |
| Signing keys replaced during the run | 0 | 2 |
| Payments sent / final / rejected | 2,683,894 / 2,399,354 / 19 | 2,685,171 / 2,433,690 / 5 |
| Worst seal gap | 1.217 s | 1.124 s |
| Slowest void; final void marks | 1.008 s; 113 | 1.079 s; 89 |
| Slowest final outcome | 10.013 s | 8.672 s |
| Kill / stop / pause / wipe / corrupt disk | 45 / 17 / 22 / 29 / 18 | 42 / 18 / 21 / 34 / 22 |
| Cut / one-way cut / delay / loss / freeze | 48 / 13 / 19 / 19 / 17 | 39 / 15 / 23 / 15 / 23 |
| Faults that the guard skipped | 7 | 2 |
| Payments with only a provisional receipt that were lost with a disk, which is [allowed](bugs/loss-9-accepted-on-two-disks.md) | 1,277 | 1,484 |
| Null receipts of final payments from a node without a quorum, which is [promise-9](bugs/promise-9-answers-of-the-solo-side.md) | 13 | 22 |

For the first run, `audit check --corruptions` reported all 35 corruptions of the record that it tried. It was not run for the second.
