# Deltas between the snapshots of a large ledger

The figures are from four cores of a shared Intel Xeon VM with a load average of 25 to 58, and its virtual disk: 1.4 GB/s for a direct read, 0.9 GB/s for a write. No network is involved.

## Problem

With 100 million wallets, a snapshot has 6 GB and is due every 47 million payments. It takes 45 s to write, and payments go on meanwhile. At 500,000 payments/s, a crash just before its end leaves
68 million payments to replay. The target is a start within 10 s, and a snapshot that moves the p99 by at most a fifth.

## Roofline

| Step at 100 million wallets | Work | Least time on four cores |
| --- | --- | --- |
| Read the snapshot | 6 GB | 4.3 s from this disk |
| Page faults, decoding and the index | 7.5 GB; about 90 ns for each account | 2.3 s, beside the read |
| Replay | 9.4 GB of blocks; 310 ns for each payment, mostly on one core | 21 s |
| Deltas in its place | 1.8 GB; 136 million changes | 1.3 s from this disk |
| Compute the state root | 2 KiB of BLAKE3 for each account, estimated at 1 µs | 25 s |

So the replay is what must go, and a start cannot verify the state root. It did not before.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| More frequent snapshots | One every 10 s writes 600 MB/s beside the entry store. |
| Rewriting changed pages in place | Ten seconds of uniform payments touch every 4 KiB page, and a torn write would damage the only copy. |
| One cumulative delta for each snapshot | It reaches 1 GB, and takes 8 s to write each time. |
| Deltas that replace most snapshots | Retention, backups, recovery and the object storage would all depend on a chain of files. |
| **A chain of deltas that only shortens a start** | The snapshots keep their format and schedule. A lost delta costs a replay. It adds 13 MB/s of writes at the peak, within the same limit of 128 MiB/s. |

| Finding the changes | Verdict |
| --- | --- |
| A bitmap that the sealer sets | Two more cache misses for each payment, and a handover at each final seal |
| The undo journal | It would have to be retained from one delta to the next. |
| **A scan of `newestUndo`** | The sealer already stores it. The scan costs the reader about 9 ns for each account, so deltas come less often as the ledger grows. |

The sealer's only new work is to append the key of each deleted record to a bounded log. If that overflows, the delta has all records.

A delta holds values, so one that began before a snapshot applies on top of it. The two writers therefore need no coordination, and deltas go on during the 45 s of a snapshot.
Accounts are named by index, which makes a change 13 bytes. Two checks cost almost nothing, and turn a bug in this scheme into a replay: a checksum of the addresses, and the total supply. Neither covers the records, so a checksum of the whole state was added later.

## Results

`go test ./internal/storage/archive/statefiles -run '^$' -bench RestartAfterPeakLoad -benchtime 1x -wallets 100000000` runs uniform payments at 500,000/s, and starts three times from the files of the worst moment.
The run that completed had its files in a tmpfs, because the disk had too little space. Two runs that ended early loaded the snapshot from the disk.

| Step of a start, in seconds | From memory | From the disk |
| --- | --- | --- |
| Snapshot | 2.53, 2.45, 2.52 | 4.91, 5.34 |
| 23 deltas, 1.8 GB, for 68 million payments | 1.93, 1.83, 1.86 | not measured |
| Replay of 4 million payments | 1.32, 1.28, 1.20 | not measured |
| Whole | 5.82, 5.59, 5.60 | 8 to 10, estimated |

At that speed of the replay, the same start without deltas would take about 24 s from memory. That was not run. The starts reuse memory that the process has touched before, which is faster in a VM.

| Delay of a batch of 1,000 from its schedule, in ms, one run | Median | p99 |
| --- | --- | --- |
| Nothing is being saved | 0.56 | 1.09 |
| A delta | 0.57 | 1.15 |
| A snapshot, with its deltas; its own bytes are discarded | 0.84 | 1.79 |

A delta moves the ledger's p99 by 5%. **A snapshot still moves it by 64%, or 0.7 ms.** It retains the undo journal for 50 s, and each new 4 KiB of that is a page fault in the sealer.
With 20 million wallets and a heap that was touched beforehand, a snapshot raised the median by 0.07 ms instead of 0.30.

## Tests

`TestDeltasEqualFullSnapshots` compares deltas with snapshots across reverts, releases, restarts, reused records and a wrap of the journal's positions. `-seed-count 300` passed.
Twelve mutations each make a test fail, such as ignoring `revertedEnd`, not noting a replayed change, and skipping the comparison with the stored seal.
The first version of its restart replayed only the net change of several blocks. That lost a record that was created and deleted in between, which a snapshot within the span has. The test was wrong, as a real replay goes block by block.

Process tests use ledgers that are too small for a delta. With `defaultMinDeltaCost` set to 700 and `minStoredAccountCount` to 1, both durability tests, the payment types and five tests of backups and recovery passed.
In them, 73 starts applied deltas, 15 of them on gateways, and no delta failed to apply. The data directories of the releases were not run with deltas.

## An independent test

A model that did not write the deltas or the parallel load of a snapshot read both, and found no wrong state.

- `TestDeltasOfEveryNodeRebuildTheFinalState` takes deltas from the producers and gateways of the simulator, under faults and with every payment type, and from a real replay. Each is applied to a random block of its span.
  `-delta-seeds 300` passed. Without the log of deletions, all six default seeds fail.
- In a build with a delta every 500 payments, each start that applied deltas also replayed their blocks, and compared all accounts and records. It ran the payment types, the data of all releases, both durability tests with the object storage,
  and the tests of backups, the retention, key changes, recoveries and mixed faults. All 97 comparisons matched.

It found one stall that the benchmark cannot show, because its snapshot never ends: the release after a snapshot recycled all 700,000 chunks of the journal in one call of the sealer. That is now bounded.

A faster update of asset balances then made deltas lack changes, which [loss-59](bugs/loss-59-delta-lacks-replayed-balances.md) describes. So each delta now ends with a checksum of the whole state.

| Scan of a delta | For each account | One delta of 100 million, and beside a snapshot | Blocks to replay |
| --- | --- | --- | --- |
| Copy each account, then take the checksum (c9a725d5) | 32 ns | 3.3 s, 7.5 s | 15 |
| **Take it in place, with five products instead of eight in series** (37ddb064) | 10 ns | 1.7 s, 3.4 s | 9 |

### The page faults of a snapshot

The goroutine of a snapshot now touches new chunks for the journal, and puts them into its pool (bd99c917). Three alternating runs with 16 million wallets, on three cores of a machine with a load average of 60 to 80:

| Delay of a batch, in ms | Median: idle | Median: snapshot | p99: idle | p99: snapshot |
| --- | --- | --- | --- | --- |
| Without | 0.28, 0.29, 0.33 | 0.67, 0.44, 0.63 | 0.7, 0.8, 3.8 | 81, 1.3, 4.2 |
| With | 0.41, 0.48, 0.28 | 0.28, 0.46, 0.29 | 9.4, 5.5, 0.6 | 0.9, 2.9, 1.2 |

The median no longer moves at that size. The p99 shows only the other processes of that machine. With 100 million wallets, one run on the same cores moved the median from 0.31 to 0.48 ms and the p99 from 0.65 to 2.3 ms.
A delta alone gave 1.5 ms there: the sealer, both writers and the collector shared three cores. An idle cluster that an aborted test had left behind ran on them too, during all runs of this section and the next. **So the target for the p99 is not shown.**

### A start from the disk

The same run, with no file in the page cache, on a shared disk that read 1.0 to 1.3 GB/s:

| Step, in seconds | Three starts |
| --- | --- |
| Snapshot, 6 GB | 5.6, 4.8, 6.2 |
| 26 deltas, 1.8 GB, and the checksum | 3.5, 3.8, 4.4 |
| Replay of 4.5 million payments | 1.3, 1.4, 1.7 |
| Whole | **10.4, 10.0, 12.3** |

That just misses 10 s, at the worst moment of a chain with 500,000 payments/s.

## What remains

- Time a whole node of 100 million wallets on a quiet machine, and the p99 at a client. The benchmark has no entry store, index or network.
- Each delta's read begins only when the one before has been applied, so the deltas take twice the disk's time.
- New accounts and records of a delta are applied on one core. A load that mostly writes records gains little, and was not timed.
- A process test in CI that reaches a delta without a changed constant. [soak](soak.md#deltas-under-sigkill) has one run by script.
- A gateway without stored state, or a producer with an empty disk, still downloads 6 GB.
