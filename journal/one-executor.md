# One executor, and one ledger on a producer

## The problem

The rule of a transfer existed twice, in the ledger and in its replay. Five more places read a payment's `To` and `Value`, so each new payment type would have changed all of them.
A producer kept two ledgers, executed every payment twice, and got its history, snapshots and final key changes from its embedded gateway. So no gateway could lose its ledger,
and a producer's start paid for a copy of all accounts.

The figures are from four cores of a shared Intel Xeon with a load average of 30 to 100, old and new alternately. Runs of one program differ by up to 25%.

## Effects

| Choice | Instead of | Why |
| --- | --- | --- |
| A plain transfer has no encoded effects. | Effects in every record | They would add 29 bytes or more to a record of 138, and released entries have none. |
| Transfers, and writes of opaque keys | The new value of each account | Listings and streams need transfers anyway. Deltas also let a replica notice that it has diverged. |
| A memo is a span of the signed bytes. | A copy, or a search for it at encoding | A copy doubles a large payment. The search costs 256 × 128 KiB in the worst case. |
| RLP with optional fields | A format of our own | A generated codec can replace the reflection later, with the same bytes. |
| One stream event for each payment, with the reader's own transfers | One for each transfer | A cursor counts payments. A reader that resumed between two transfers would get one twice, or never. |

The ledger refused writes and other assets until the [payment types](payment-types.md) needed them.

My first memo span was wrong in `SelectPayments`, which copies the bytes after it has parsed them. The existing fuzz seeds caught it. The span is now fixed by the parser.

## Reading the sealer's ledger

The sealer must never wait for a reader. Only the last option was built; the others failed on paper.

| Option | Verdict |
| --- | --- |
| A read-write lock, or reads that the sealer's loop answers | A preempted reader, or a flood of reads, delays a seal. |
| A sequence lock over plain stores | The cheapest, but a data race by Go's rules, and wrong on arm64 without fences. A hot account would starve its readers. |
| Copy-on-write pages | A batch of 2,000 uniform payments touches 4,000 pages. |
| A redo log over an old table | Merging it costs the writer a second cache miss for each account. |
| Share only the final state, and add the view's unsealed entries on each read | A second copy of applying effects, and a scan of up to 1 GiB for each read. |
| **The existing undo journal, with atomic stores** | A reader loads the account, then its undo pointer. It needs no retry except across a revert. |

The writer pays about seven atomic stores for each payment: three words, and an undo pointer and the journal's end for both accounts. The end could be published once for each batch,
but an undo pointer has only 32 bits, and a stale one can alias a record that is being written. Readers would then have had to wait for the batch.

A gateway has a lock already, so it shares its ledger only while it writes a snapshot.

## The embedded view

It could run ahead of the sealer, through links of its own. Three designs:

| Design | Verdict |
| --- | --- |
| Let it, and compute the accounts from its own entries | The second copy again |
| Let it, and make reads wait or fail | It could show a final block that the history lacks, and the check for a replaced chain looks only at the history. |
| **It never passes the sealer.** | Its downloads from peers, their pacing, and its test for a full archive are gone. If it hears of a final block first, it tells the sealer, which downloads it. |

Only batches make it wait. A follower writes an empty solo block and moves its ledger back in the same step, so a rule for all entries would have hidden that block.
It keeps its own notices and configuration changes, because statuses need them without fail.

Two orderings had rested on one loop feeding the archive. I found both by reading, and each has a test that fails without its rule:

- A leader dropped a certificate from its state record once the archive had the next block. With a lagging embedded gateway, that no longer shows that the certificate is written.
  The leader now notes what the gateway has passed on before it queues a block.
- A stored snapshot raises the archive's durable height unless a block is queued. A snapshot of a block that was still on its way from the sealer would have let the sealer
  delete its only copy. A snapshot now flushes that list first.

## Results

| Nanoseconds for each payment, three runs | Before | After |
| --- | --- | --- |
| Leader's loop, Zipf (`BenchmarkLeader`, 20 million accounts, batches of 2,000) | 1,344, 1,603, 1,095 | 1,324, 1,411, 1,233 |
| The same, uniform | 1,209, 1,266, 1,156 | 1,204, 1,283, 1,176 |
| A gateway's `ApplyEntry`, uniform (2 million accounts, batches of 1,000) | 413, 389, 404 | 418, 402, 422 |
| The same, Zipf | 339, 313, 321 | 368, 310, 347 |
| A follower's, uniform | twice the gateway's | 410, 459, 468 |
| The same, Zipf | twice the gateway's | 375, 389, 386 |
| Replay of final blocks | 193, 176, 180 | 225, 225, 231 |
| Writing a snapshot, for each account | 32, 24, 27 | 41, 45, 41 |

The leader's row includes the shared ledger and four retained blocks. The atomic stores cost about 45 ns. Three changes are meant to offset them: the fee account is credited once for each batch,
the leader uses the indexes that its prefetch has found, and `GetChanges` prefetches. The noise hid the gain of each alone.

The replay is slower because it keeps 236 bytes for each payment in place of 88. Prefetching those gained nothing (212, 187, 179 against 197, 214, 172), and was removed.

| A producer with 2 million wallets, least to greatest of nine processes | Before | After |
| --- | --- | --- |
| Resident memory when ready, MiB | 362 to 388 | 212 to 236 |
| After 10 s of 5,000 payments/s and 1,000 reads/s, MiB | 424 to 512 | 285 to 355 |
| CPU seconds of the three producers in each run | 16.0, 14.3, 16.1 | 16.7, 15.4, 15.8 |

The CPU time shows no difference: the second execution was about 0.5% of it at that rate.

## Tests

`TestConcurrentReadersSeeExactStates` reads accounts and snapshots while a chain forks, grows and releases. It fails with each of these changes: loading the undo pointer first, no restart after a revert,
no revert count, not publishing a moved table, and, under the race detector, reusing a chunk during a read. The simulator compares a nonce in every new view with that view's entries.
