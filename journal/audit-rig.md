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

