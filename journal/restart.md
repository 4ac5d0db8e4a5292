# Restarts with a large ledger

## Problem

With 20 million wallets, 3f0ec94 took 38 s until a producer that was 60 s away voted, 39 s until finality after two producers
returned, and 23 to 54 s until gateways were ready after a power loss. Those runs were on separate machines. A start replayed
and downloaded blocks through the live path, one request at a time, and every gateway downloaded a whole snapshot.

## Changes

| Change | Why | Seen in the logs |
| --- | --- | --- |
| `ledger.Replayer` applies final blocks with no journal and no payment hashes, and looks addresses up on all cores. | A final block is never reverted, and its hashes do not affect the state. | 107 blocks with about 4.4 million payments in 1.4 s. |
| Missed blocks arrive as one range with a 64 MiB window, before the state machines run. | It saves a round trip per block, and one of a producer's two executions. | 62 blocks of 60,000 payments within 2.4 s, with the rest of the start. |
| A gateway keeps a large ledger on its disk, and has a producer confirm its seal. | Twelve downloads of over 1 GB share three producers' links. | A whole cluster was ready in 3.9 s with it, and in 7.2 and 8.4 s without. |

The first two changes were not timed apart against the old code.

## Results

One shared machine with 32 vCPUs (AMD EPYC) at load averages of 26 to 61, loopback, 2 gateways, 20 million wallets and 60,000
payments/s. Each figure is one run of `zanzibar bench --rate 60000 --batch 20 --proofs 0 --scenario NAME`. The processes were
killed, so the page cache was warm.

| Scenario | Target | Measured |
| --- | --- | --- |
| `producer-restart` | votes in 8 s, p99 within 100 ms meanwhile | 3.9 s; the worst second after the start had a p99 of 93 ms |
| `two-producers-return` | finality in 8 s | 12.3 s; 7.6 s in a run whose solo producer refused many payments, so that there was less to copy |
| `restart-all` | ready in 10 s | 3.9 s from the gateways' disks; 7.2 and 8.4 s with downloads |

## The clone ran on one core

The 12.3 s consisted of 1.6 s for the snapshot, 1.4 s of replay, 3.4 s until the state machines existed, and 5.9 s to copy and
finalize 31 solo blocks through the live path. A later run, beside other work, took 17.7 s, of which 7.4 s were `Ledger.Clone`.

My first guess was that the hypervisor serializes first touches, and that only a copy-on-write ledger would help. It does not: touching 512 MiB of huge pages took
2.07 s on one thread (8 ms per page), and 0.15 to 0.20 s on 16. But the clone called `mmap` and `madvise` for each 2 MiB page, between the other workers' faults.
Those calls take the address space's lock for writing, which is the probable reason why the faults ran one at a time. The pages of a clone now share one mapping, and those of a load one per 256 MiB.

`BenchmarkStart`, with 2 million accounts and 16 threads, alternately:

| Step | One mapping per page | Shared mappings |
| --- | --- | --- |
| Load | 93, 74, 41 ms | 48, 37, 38 ms |
| Clone | 284, 311, 245 ms | 11, 53, 50 ms |

With 20 million wallets, 4 gateways and 60,000 payments/s, `two-producers-return` then reached finality in 5.6, 5.7 and 5.4 s. The first of these was 1.1 s for the snapshot and the replay, 0.9 s for the clone
and the entry store, 2.5 s to copy 24 solo blocks, and 1.0 s until the clients saw them final.

| Option | Verdict |
| --- | --- |
| A private mapping of one memory file for both ledgers | Not built. It loses the huge pages, and moves the faults into the sealer's steps. |
| Several fetches of the solo chain in flight | Not built, as the target is met. The copy takes 100 to 140 ms per block, one block per round trip, and more bytes would delay the statuses behind them. |

## A start right after SIGKILL

The kernel frees a process's memory before it closes its files, so the ports and the directory's lock outlive a `kill -9` by as long as that takes. Two gateways exited for this reason on
[separate machines](separate-machines.md). A start now retries both for 5 s. `SO_REUSEPORT` was rejected: it would let a second live process share the port.

## What remains

- Solo blocks are not final, so the range download does not cover them.
- After an outage with 500,000 or more payments waiting, resends kept this machine overloaded until the end of the run.

## Indexing during the load

The accounts were indexed after the last one was read, while the disk stood idle. Records were inserted one at a time into a growing index.
Now a worker indexes each page of accounts that it has decoded, and all cores index the records once their number is known.

Four cores of a shared Intel Xeon, from a file that the page cache lacks, alternately, in seconds:

| Snapshot | Before | After |
| --- | --- | --- |
| 20 million accounts | 1.13, 1.17, 1.13 | 0.86, 0.83, 0.88 |
| 10 million records, a quarter of them with an expiry | 6.36, 6.08, 5.70 | 1.56, 1.59, 1.38 |

On two cores that other work also used, the accounts were slower: 1.70, 1.72 and 1.55 s against 1.53, 1.35 and 1.34. The workers probably delayed the goroutine that reads.
