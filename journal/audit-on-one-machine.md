# The audit on one machine

[The rig](../test/audit/README.md) ran against b12e7ef on a devnet of 20 nodes with 100,000 wallets, on 16 cores of a busy machine. The plan was
`--rate 3000 --duration 15m --seed 31`, and the herd had 50 readers. The run was not repeated.

21 of the 22 checks held. `key-changes` had no case, and `heartbeats` only 2.

| Measure | Result |
| --- | --- |
| Payments sent / final / rejected | 2,683,894 / 2,399,354 / 19 |
| Worst seal gap | 1.217 s |
| Slowest void; final void marks | 1.008 s; 113 |
| Slowest final outcome | 10.013 s |
| Kill / stop / pause / wipe / corrupt disk | 45 / 17 / 22 / 29 / 18 |
| Cut / one-way cut / delay / loss / freeze | 48 / 13 / 19 / 19 / 17 |
| Faults that the guard skipped | 7 |
| Payments with only a provisional receipt that were lost with a disk, which is [allowed](loss-9-accepted-on-two-disks.md) | 1,277 |
| Null receipts of final payments from a node without a quorum, which is [promise-9](promise-9-answers-of-the-solo-side.md) | 13 |

`audit check --corruptions` reported all 35 corruptions of the record that it tried.
