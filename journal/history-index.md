# The history index

## Problem

A producer must find a final payment by hash and by address, at 100,000 payments a second or more, within about 1.5 cores, on a disk that it
shares with the entry stores. That is three random keys per payment. A negative answer must never be false, even with gaps and corrupt files.

All figures are from a 32-vCPU AMD EPYC VM with one virtual ext4 disk. **The machine was shared** with other builds and tests, so CPU time
is more reliable than wall time. The data was in the page cache.

## Options

Both got the same sorted items of 16 bytes: 40 blocks of 100,000 payments, Zipf addresses. The comparison is `BenchmarkIndexEngines` in commit 9d59293.

| Per payment | CPU | Bytes written | Bytes stored |
| --- | --- | --- | --- |
| Pebble 2.1.7, no WAL, 64 MiB memtable, one sorted batch per block (one run) | 6.3 µs | 137 | 38 |
| **Immutable sorted runs** (two runs) | 0.82 and 0.88 µs | 87 | 48 |

Pebble would have met the budget at this size, with 0.63 cores at 100,000/s, and its files are smaller. Its ingestion path was not measured.
The runs won on a seventh of the CPU, and on failure handling. Each run covers a range of blocks, so a corrupt file, a crash, a backfill and the
retention are all the same thing: a gap in a set of ranges, which a negative answer is checked against. In one keyspace, a corrupt table
loses keys of all blocks, and retention needs a delete per key.

Runs are merged when the result is eight times its largest input. So an item is rewritten once per factor of eight, up to files of 8 GiB, and a
lookup searches several runs per factor. Both grow with the history; only 4 million payments were measured.

## The whole archive

`go test ./internal/storage/archive -run xxx -bench . -benchtime 1x`, twice, at load averages of 4 and 166. 2 million accounts, 1,000 entries per block.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Store, sync and index blocks of 100,000, one goroutine | 392,000/s | 376,000/s |
| CPU per payment, and for the first merge | 2.4 + 0.39 µs | 2.1 + 0.33 µs |
| Disk per payment at 100,000/s: blocks + index | 138 + 48 B | the same |
| At 3,000/s: cores, and block bytes per payment | 0.005, 200 B | 0.006, 200 B |
| Lookup of a stored hash (entry of 100 payments), and of an absent one | 193 and 42 µs | 312 and 37 µs |
| Open and Restore with the longest replay at 3,000/s (192 blocks) | 1.0 s (2.5 s of CPU) | 1.4 s (3.1 s) |
| 12 clients each download and load 2 million accounts from 3 handlers, TLS, one process | 1.1 s | 1.6 s |
| Lookups of stored hashes that one handler serves under a flood | 1,900/s | 1,600/s |

Memory was not measured. Its bounds are 16 MiB of items plus one block's, 32 KiB per run, and the encoding of one block.

## Decisions and corrections

- Blocks go to append-only files with a directory of entries, so a lookup reads one entry. Decoding that entry probably accounts for most of a hit;
  an offset per payment would avoid it, for more bytes on every payment.
- A snapshot of the live state can be ahead of the stored blocks. If it were published first, a power loss on all producers would restart each
  of them after blocks that none had archived. It is published only once those blocks are durable.
- A snapshot every million payments would write 1.2 GB every 10 s at 20 million accounts and 100,000/s. The interval grows with the ledger, so
  the replay there takes longer than 1.5 s.
- The first version deleted a snapshot that failed to load or replay. A fault elsewhere would then have destroyed both. It is now renamed.
- The first version treated everything below the peers' retention as pruned once one gap could not be filled, which hid a full archive because of
  one bad block. Only the gap counts as pruned now.
- The handler's budget is a duty cycle on measured work time, not a request count, because a miss and a page of 128 payments differ greatly in cost.

## Lookups that do not grow

A year at 3,000 payments/s has 6 TB of items, and a lookup may read 20 pages.

| Option | Verdict |
| --- | --- |
| A filter per file | 2 bytes per item is 750 GB of memory. On disk, it is still one read per file. |
| Pages addressed by hash | One read per file, but a busy address has millions of items under one key. |
| Shards by key | Smaller merges and smaller losses, but no fewer files per lookup, and a coverage per shard. Not built. |
| **Few files, each a B-tree** | Chosen. Two reads per file, or one with cached fence pages. |

Few files mean large ones, and one bad sector would discard a year. So each MiB has a parity page (0.4%).

The merge policy was tuned with `growthModel`, which runs the real `chooseMerge` and gives each merge its duration. The figures are the worst pages per lookup, and how often merges rewrite an item.

| Policy | A year at 3,000/s | A day at 500,000/s |
| --- | --- | --- |
| Two lanes, at 13 and 16 pages, 64 MiB/s | over 20 pages | merges fall behind |
| Four lanes, 128 MiB/s; the load adds up to 24 pages to each lane alike | 17 pages, 17.4 times | 58 pages, 11.7 times |
| **The load widens the distance between the lanes** | 17 pages, 17.4 times | 67 pages, 5.8 times |

The first guess ignored that the merge of a year takes a day, in which a thousand new files arrive. The second gave all the extra pages to the first lane, whose inputs still count while it runs, so the other lanes rewrote the same items.
With a week retained, the worst is 17 pages over both indexes. A month at 50,000/s has 32 pages, and 13 rewrites.

Single runs on four cores of a busy shared machine:

| | Before | After |
| --- | --- | --- |
| Store, sync and index blocks of 100,000 (the sort now overlaps the write) | 464,000/s | 976,000/s |
| CPU per payment for that | 1.05 µs | 0.97 µs |
| Lookup of an absent hash | 48 µs | 23 µs |
| Lookups that one handler serves over TLS (its budget rose from 0.5 to 1.5 cores) | 3,500/s | 10,600/s |
| Merge per payment, without I/O: a heap of 8 inputs, and a radix sort of batches from 14 | 101 ns | 82 ns |

A radix sort from the most significant bits was no faster for a whole block than the three passes from the least (162 against 158 ns). It stays because the merge uses it too.

### CPU of the items

In a profile at 200,000 payments/s, building and sorting the items of a block took 1.3 of the history's 1.8 µs per payment. Each kind is now sorted by itself, a busy address is set aside in one pass, and
duplicates are dropped per payment. `BenchmarkIndexing/build` fell from 626 to 700 ns to 497 to 645 ns, in four alternating runs on one core of the busy machine. A cache of 16,384 address keys was slower than one of 4,096 in three of them.
What remains is mostly SHA-256 of the addresses. A cheaper key needs a second kind of file, because a pruned index cannot be built again.

## All tasks at 500,000 payments/s

`go test ./internal/storage/archive -run '^$' -bench SustainedPeak -benchtime 1x -sustained-blocks 40` runs the writer, the merges, a scrub and a flood of lookups together, and stores 104 MB/s.
The machine had 29 Xeon cores at a load average of 62 to 80, and a disk that others used. The two rows did not alternate.

| The scrub's pacer | Blocks that waited | Most pages of a lookup | Scrubbed MB/s | Lookups/s |
| --- | --- | --- | --- | --- |
| Sleeps after each chunk | 0 | 39, 35, 39 | 51, 124, 77 | 4,500, 6,900, 4,700 |
| **Credits a late timer to the next pause** | 0 | 34, 36, 37 | 163, 126, 122 | 7,200, 6,100, 5,600 |

A pause takes about 1 ms at this rate. Without a disk, the credit alone raised the pace from 183 to 206 MB/s of the intended 208. The rest of the difference may be the other load.
40 s reach only the first merges, so the later ones are still shown by `growthModel` alone. Lookups have a budget of measured time, which a busy machine uses up sooner.
At 3,000 payments/s, `BenchmarkRejoin` served 9,600, 12,400 and 9,300 a second on the same machine.
