# The entry store's write path

## Problem

A preconfirmation waits for a durable write at three brokers and two producers. On the devnet, eight stores share one
virtual disk, and each gets about 2,000 entries a second. The end-to-end target is a p99 of 5 ms.

## Setting

A 32-vCPU AMD EPYC VM. ext4 mounted with `discard`, on a virtio disk with one queue, a write-back cache and no FUA, so a durable
write is two requests. **The machine and its disk were shared** with other builds and tests, at a load average of 4 to 185.
Trust the order of the medians, and not the tails. One writer alone took 0.66 ms per direct 4 KiB durable overwrite (`dd`, mean, under that load).

`go test ./internal/storage/entrystore -run xxx -bench . -benchtime 1x`: eight writers, one item every 500 µs each, open loop, with group
commit. Latency runs from the scheduled arrival, so it includes the wait for the write in progress.

## Options

Four alternating runs of 1 to 1.5 s. Milliseconds, best to worst run. All use `fdatasync`, except the last.

| Option | 1 KB items, p50 | p99 | 10 KB items (20 MB/s each), p50 | p99 |
| --- | --- | --- | --- | --- |
| growing file | 1.7 to 4.1 | 4.2 to 16 | 2.2 to 3.5 | 6.9 to 61 |
| growing, `O_DIRECT` | 1.9 to 4.0 | 4.8 to 14 | 1.8 to 2.6 | 5.3 to 8.4 |
| `fallocate`, `O_DIRECT` | 1.5 to 3.3 | 4.5 to 30 | 1.5 to 2.1 | 4.7 to 8.4 |
| zeroed | 1.0 to 3.0 | 2.8 to 84 | 1.1 to 1.6 | 7.2 to 10 |
| **zeroed, `O_DIRECT`** | 0.7 to 2.4 | 2.5 to 14 | 0.9 to 1.9 | 4.4 to 9.3 |
| zeroed, `O_DIRECT`, `O_DSYNC` | 0.7 to 2.2 | 5.3 to 29 | 0.8 to 1.7 | 3.9 to 5.9 |

- Zeroing is the gain: by itself it takes 23 to 68% off the median of a growing file, run by run. `fallocate` gets only part of that,
  because the first write to an unwritten extent still changes metadata.
- `O_DIRECT` on top is within the noise. It stays because it keeps 8 to 20 MB/s per store out of the page cache.
- `O_DSYNC` is not distinguishable from `fdatasync`: better tails with large items, worse with small ones, and the same two requests
  on this disk. It should win on a disk with FUA, which was not available. The separate call stays because it tells a full disk at the
  write, which can be retried, from a failed sync, which cannot.

The whole store, three runs of 4 s, each in a new process:

| Phase | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 1 KB, recycling segments | 0.6 to 1.5 | 4.5 to 6.8 | 8.8 to 9.6 |
| 1 KB, zeroing new segments meanwhile | 0.7 to 1.6 | 4.8 to 6.8 | 7.5 to 24 |
| 10 KB, recycling | 0.8 to 1.0 | 2.4 to 5.5 | 9.6 to 13 |

So paced zeroing costs nothing visible at the normal rate. At 10 KB, zeroing doubles a load of 160 MB/s: two runs gave a p99 of 5.2 and 26.
**On this disk, under this load, the write alone uses the whole 5 ms target.** The store is level with the bare loop, so what is left
to gain is in fewer durable writes, or more disks.

## Neighbours on the disk

The p99 of the stores over 2 s in which one file of 128 MiB is written, three alternating runs:

| Background | p99 |
| --- | --- |
| none | 6.6, 12, 3.9 |
| write, then `fsync` | 32, 18, 21 |
| 256 KiB chunks, each through `sync_file_range`, at 128 MiB/s | 18, 5.1, 5.0 |

Every background writer of the archive uses the last way (`diskio.WriteSmoothly`).

## Wrong guesses

- Recycling seemed to have worse tails than zeroing: p99 of 11, 56 and 128 ms. Those runs began right after the previous case had deleted
  its files, up to a gigabyte. Run alone, after a pause, the spikes were gone. The likely cause is the `discard` of the freed blocks; it was not
  isolated further. The store keeps up to eight spares, and [more at a high rate](disk-stalls.md), so that a steady load deletes nothing.
- "Recycle only after a durable record says so" deadlocks a store whose own segments fill the disk: the record needs the space that it
  would free. On a full disk the order is now reversed, and a crash in between is reported as damage, which is the safe error.

## Telling a torn write from damage

A node that has lost an acknowledged write must not vote, and a node that lost power should not need recovery.

- A record starts on its own 4 KiB page, after the previous one is durable. Packing records into a shared page would save bytes, but
  rewrites acknowledged data. The price is 8 MB/s per store at 2,000 writes a second, however small they are; a broker's disk use and
  start time are that rate times its retention.
- Any readable later header therefore proves that the unreadable record before it was acknowledged. A random salt per segment keeps
  a recycled file's old records, or a memo that imitates a header, from counting.
- A manifest would show a missing first or last segment, at the cost of another sync. Instead each record names the oldest record that is
  still required, and a spare always exists after the segment in use.
- Not detectable: corruption of the very last record, and a rollback of the whole directory. The recovery protocol covers those.

## No zeroing at high rates

At 300,000 payments/s each of the devnet's eight stores writes 41 MB/s. A broker recycles nothing until it reaches its retention, so zeroing nearly doubled the 330 MB/s, on a disk that took about 800 MB/s with `dd` and also holds three histories.
A store whose last segment filled at 20 MiB/s or more therefore only allocates the next ones.

`BenchmarkStore/*/growing` with the threshold at 10 MiB/s, six alternating runs on a machine with a load average of 40 to 68, in ms:

| Rate of each store | Zeroed, p50 | p99 | Allocated, p50 | p99 |
| --- | --- | --- | --- | --- |
| 14 MB/s | 0.3 to 1.5 | 35, 79, 27, 38, 13, 4.6 | 0.3 to 1.4 | 5.2, 9.8, 19, 135, 22, 18 |
| 40 MB/s | 1.0 to 2.4 | 80, 34, 7.2, 28, 12, 31 | 0.5 to 2.6 | 6.4, 16, 103, 19, 16, 14 |

The noise hides any change of the latency. What is certain is that the bytes halve, so the threshold is above the first row.

End to end it gained nothing measurable. At 250,000/s on a quiet machine, three alternating runs of eac990d and be1879e had a p99 of a miss, 139 and 126 ms before, and 113, 135 and 207 ms after.
The miss came with a lag of 1.5 s in the load generator. The change stays for the disk's bandwidth and wear.
