# Ledger: one table, changed in place, with an undo journal

Hardware: a 32-vCPU AMD EPYC VM, shared with other builds and tests (load average 2 to 14), no disk or network
involved. Figures are from `go test -bench` in internal/state/ledger and internal/protocol/chain. A single figure is a single run.

## Problem

Fifteen processes each hold every account and apply every payment. They must read the final, the preconfirmed and
the newest state at once, drop an abandoned suffix, and stream a snapshot while sealing. Eighteen ledgers of 2 M
accounts must fit in about 2.7 GiB, and a seal waits behind any pause of the ledger.

## Options

| Option | Verdict |
| --- | --- |
| Go map | Not built. The project's first measurements gave 1,000 to 1,250 ns a transfer, and on the Go heap the table would also raise the collector's target. |
| Final table under an overlay per entry (the starting design) | Not built. Each account is written twice, and finality is a merge on the event loop that grows with the block. |
| Accounts inside the hash slots | Not built. One cache miss instead of two, but empty slots cost 64 bytes (256 MiB for 2 M), and accounts move, which breaks a streamed snapshot. |
| Dense array, 4-byte index slots, undo journal | Chosen. |

A version is a journal position. Finality only drops journal chunks, and a snapshot is a read of an old version.
Accounts are created and removed in stack order, so linear probing needs no tombstones.

| Measurement | Result |
| --- | --- |
| Resident memory, 2 M accounts | 134 MiB loaded from a snapshot, 144 MiB funded one by one |
| Snapshot of 2 M accounts, in memory | write 24 to 41 ms; read 129 ms, but 679 ms on memory that the VM had not touched before |
| Oldest version of an account with 1 M newer undo records | 1.1 µs |
| Clone of a ledger with 10 accounts | 4 µs, 5.5 KB |

## What each change gained

**Prefetching in ApplyEntry.** A lookup is two dependent cache misses, and they dominate. Loading the slots and then
the records of 32 payments in tight loops overlaps them. Batches of 100 on 2 M accounts, alternating, ns per payment:

| Traffic | Without | With |
| --- | --- | --- |
| uniform | 1,205, 1,385, 1,406 | 643, 523, 676 |
| Zipf 1.1 | 708, 647, 658 | 479, 456, 447 |

Batches of one gain nothing (1.3 to 1.6 µs, which includes the misses on the benchmark's own entries). The same
prefetching in the index build took a snapshot read from 195 to 129 ms.

**Links for old reads.** The fee account has one undo record per entry, so a plain chain would be thousands of records
long. Each record has five links, to the account's newest record before the current segment of 1, 32, 1,024, 32,768
and 2^20 positions. They are computed from the previous record alone and fit in the record's spare 20 bytes. Skew-binary
jump pointers were rejected on paper: they read two more records per write, which may have been released.

**The 4-byte link from an account wraps** after 2^32 undo records, about six hours at 100,000 payments/s. Clearing it
on release would cost a cache miss per record. Instead a link counts only if the record it meets names the same account.

## A wrong guess: incremental rehashing is enough to avoid pauses

The larger index is filled 16 accounts per account creation, and the first version still paused for 17 ms per 1,000
creations. Rehashing was not the cause. The first touch of a huge page took about 6 ms, presumably because the host
backs it with 512 small pages. A run to 20 M accounts had 650 calls above 2 ms, the longest seen 13.6 ms.

Growth by payments now starts on small pages and asks for huge pages once a table is filled, so the kernel merges
them in the background. The old index is unmapped by the collector's cleanup. The same run, in groups of 100 payments,
had 3 groups above 2 ms, the longest 2.8 ms. Loading a ledger still uses huge pages at once. A kernel with transparent
huge pages set to `always` gives huge pages at the first touch regardless; that was not measured.

## Decoding a payment

`Payment.Decode` takes 0.74 to 0.87 µs and allocates nothing. go-ethereum's decode and hash take 3.3 µs and 22
allocations. One Keccak permutation is 0.48 µs of it, so the goal of 0.5 µs needs several hashes per SIMD call. An inline
path for short RLP strings gave 731, 856 and 736 ns against 786, 744 and 868, which is noise, and was dropped.
`RecoverSender` takes 49 µs.
