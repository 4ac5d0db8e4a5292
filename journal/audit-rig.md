# The audit rig

## Problem

Four audits found real faults, but none ended ([independent-check.md](independent-check.md)). Each rig was outside the repository and was first
tried on the machines. Two final runs were lost to the rig: one wiped a disk while a peer still downloaded its history, and one let two
postponed disk faults hit 0.18 s apart and then lost its unsaved record. The rig in `test/audit` is kept, and runs in the test suite.
A model that wrote none of the product wrote it, from the contract and the docs.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to match 54 million calls with the chain | A map by hash needs about twice the memory, and random access. Sorting both files needs more passes. | The value of a payment is its ID, and IDs are dense. The checker keeps a paged array, and streams the calls twice. The hash prefix is still compared. |
| Format of the record | JSON for all; binary for all | Fixed rows for calls and final payments, and JSON lines for the rest, which a person can read when a check fails. All are flushed every 200 ms. |
| Where the checker learns of faults | An agent on each machine that pings its peers, as before. Its late pings gave 641 false findings. | A log with the times before and after each command. A check demands a refusal only inside the inner interval, and accepts an excuse in the outer one. |
| What counts as a seal | Heights alone missed a seal that took the height back, and reported a false gap. Counting each node's changes would count one seal twice and hide a gap. | A new greatest height, or a new hash at a known height, from `newHeads` at `/provisional`. |
| When the guard refuses a fault | Postpone it, which is how two disks were lost at once | Skip it. The guard runs on the schedule, again with the real times, and on the nodes' metrics. A missing metric refuses. |
| A rejection that no poll saw in time | Parse the producers' block files, as the fourth audit did | Count it as undecided. Parsing would tie the rig to a storage format, and needs access to the disks. |
| How to show that it can fail | Edit the files | Edit the record in memory, which costs no copy of several gigabytes. The count of the matching check must rise, so it also works on a record with real violations. |

## Measurements

All were made on one shared machine of 32 vCPUs, at load averages of 30 to 100, so none is a figure of the product's speed.

| Run | Result |
| --- | --- |
| Two shards against a mock server that answers at once, 60,000 payments/s for 15 s | 909,480 calls recorded. About 100 µs of CPU for each. Sends were late by 24 to 29 ms at the median and 0.6 s at the 99th percentile, at a load average of 100. |
| `check` on a synthetic record of 54 million payments, with no reads | 6.9 GB on disk, 4.5 GB of memory, 30 s |
| The devnet at 60,000 payments/s for 25 s | The machine was saturated: 37% of the sent payments became final, and the check `record` failed the run, as it should. Six heartbeats were late, by up to 0.97 s. The other checks held. |
| The devnet at 1,500 payments/s for 230 s, with 60 faults | Voids were marked within 1.05 s, and a corrupt block was found in 1.8 s. All 31 corruptions were reported. |
| The test on two cores | Passes in 136 s. |

[audit-runs.md](audit-runs.md) has the runs on separate machines. [audit-promises.md](audit-promises.md) lists every promise with its evidence.

## Key changes, a lying gateway and pruning

| Question | Options | Choice |
| --- | --- | --- |
| Which keys verify a proof | Those of the final chain's changes would not show that the genesis alone suffices. Those of the proof's own list would accept a proof that omits a change. | Both: the signatures are checked with the proof's list, and `key-changes` compares the keys of the two lists. |
| Who must refuse a lie | The rig's own verifier says nothing about the product's. | `zanzibar verify`, as a process behind a proxy. The alterations are generated from the JSON, so a new field is covered. |
| Where these checks run | A second devnet took 25 s, of which 14 were the notice of a key change. | The audit's devnet, after the collection. They take 4 s, and the whole test 149 s on the shared machine. |
| Pruning under load | The checker needs every block, and would have to collect the chain during the run. | Not built. A retention is set after the run. |

## Rehearsal for separate machines

Twenty-two nodes and five shards ran in network namespaces of the same shared machine, for 85 to 88 s. A power loss was only a kill, and clock steps, slow disks, delay and loss were not applied.

| Run | Result |
| --- | --- |
| 75,000 payments/s, 25 faults, two key changes | No violation; `durability` and `scrub` had no case. Of 6.36 million payments sent, 4.99 million became final. A void of 22,783 positions was shown after 0.77 s. `collect` took 17 s. |
| `check` on 13 copies of that record with other IDs | 83 million payments, 15 GB on disk, 11.5 GiB of memory, 173 s |
| 3,000 payments/s, 22 faults | A void of 731 positions was shown after 0.85 s. One heartbeat was late, while 64 busy loops starved the whole machine. The rig did not yet know proofs of version 2, and refused them. |
| 3,000 payments/s, 11 chosen faults | Old, empty, corrupt and full disks of producers, frozen gateways, and a kill of every node. No violation; `durability` and `void-delay` had no case. The corrupt block was found in 9.4 s. |

The two random schedules had one void episode each, and both timed a void. Their episodes waited for a seal at which all producers preconfirmed and the survivor did not lead. `audit apply` does not do that.

## Mistakes

- The first check of receipts reported every null for a final payment, and failed the test with six of them. All came from a producer that was alone, and held
  the payment as not final. The contract allows exactly that. The check now allows it only on a node that lacks the block and is not preconfirming, near a fault on producers, and counts those cases.
- Three checks were too lenient at first. A producer counted as up one interval after its first answer, an `unknown` was excused long after a solo producer was back in reach, and a herd reader did not have to finish.
- At 3,000 payments/s for 220 s, all checks held, but none of four void episodes voided anything. Random faults may no longer overlap the 2 s before an episode.
  That was not shown to help: the next run of the test timed no void either. Four of nine runs with faults timed one. An episode also voids nothing if the survivor was the leader or a seal came in between. The test therefore does not require a void, and a run of 15 minutes has 16 episodes.
- The first lying gateway counted a proof without its newest change as a lie. If that key did not sign, the proof is still valid and true. The case in which it did sign has its own check.
- The first check of pruning took -32002 for a denial. A producer that had just restarted gave it once, for a pruned payment that was sent again. The check now sends the same bytes again, as that error asks.
