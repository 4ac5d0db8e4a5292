# Exporting the chain to PostgreSQL and to webhooks

The only way to get all balances at a month's end was one statement for each address: 20 hours for 2 million wallets. Merchants without a WebSocket reader had no feed at all.

## What to read, and how to trust it

| Option | Verdict |
| --- | --- |
| The `sequence` stream | Not built. It has no effects, so no amounts of captures or expiries, and nothing in it is signed. |
| An audit's replay | Not built. It needs the ledger in memory, a snapshot of it for restarts, and a signature recovery for each payment. Producers do not lie, so that buys nothing against a gateway. |
| Raw blocks, with the seal's signature | Chosen. The seal's hash covers every entry of the block, with senders and effects. The block hash alone does not: a test swaps a sender under an unchanged header. |

A signed block may still be an abandoned solo block. The first idea was a finality proof of one of its payments, but an empty block has none, so an idle chain would never close its month.
A later seal is no evidence either, because a leader that repeats heights waits for no commit. Hence `zanzibar_getFinalityCertificate`, asked once for each run of blocks.

Two certified blocks conflict only after a recovery, and the greater generation wins. That tells a replaced chain from a gateway that is still on the old one.

## Balances

A table of current balances takes two random updates for each payment, and has no past. It was rejected without being built. All tables are append-only instead, and `get_balances` adds the rows since a snapshot.
Snapshots are spaced by rows and not by dates: that serves every time zone, and bounds both their share of the storage and the query. PostgreSQL computes them on a second connection.

A rewind moves rows to `replaced_*` and needs the operator's flag, because the database may be the only record of the lost payments. The flag names the block, so one that stays in a service file accepts no later loss.
Webhooks delete nothing, so they rewind by themselves. Their ID is the payment's intent: an ID by position would credit a payment twice that executes again after a recovery.

## Measurements

Two cores of a Xeon, shared by the exporter, PostgreSQL 18.6 with its default settings and a devnet of 3 producers, 3 brokers and 1 gateway. All on loopback and one virtual disk, whose fsync was not timed, while other cores were busy.
The chain had 1,498,969 uniform payments among 2 million wallets, in blocks of 20,000. Each run is a catch-up into a new database with `--to-block`.

| Run of blocks | Seconds | Payments/s | CPU µs per payment: exporter, PostgreSQL, nodes |
| --- | --- | --- | --- |
| 32 MiB | 12.7, 11.9, 11.3 | 118,000 to 133,000 | 5.0 to 5.2, 4.5 to 5.1, 3.1 to 3.5 |
| 8 MiB, chosen | 11.6 | 129,000 | 5.1, 4.7, 3.2 |

With 32 MiB, an exporter that was killed every 2 to 4 s never committed. With 8 MiB it advanced between any two of five such kills, and ended with the same balances.
62,083 of those were compared with `eth_getBalance`, and none differed. A payment takes 306 bytes with its indexes. One backend does all writes, which should bound the rate near 200,000/s.

| `get_balances` for 2 million wallets and 1.5 million payments, one run each | `work_mem` 4 MB | 256 MB |
| --- | --- | --- |
| PostgreSQL's parallel plan | 24.1 s | 16.3 s |
| Serial, chosen | 11.8 s | 14.8 s |

The guess that `work_mem` was the limit was wrong. The planner expects 40,000 groups, and so aggregates twice. More cores were not tried.

`BenchmarkOpeningBalances` with 100 million wallets verified and loaded them in 148 s, with a peak of 7.4 GiB in the process. Its query was stopped after a minute, because its temporary files would have left too little disk. So `get_balances` is not timed at that size.

## An independent test

A model that did not write the exports attacked them. Each row has a test that failed before its fix.

| Finding | Fix |
| --- | --- |
| An exporter that is paused amid a `COPY` kept its lock for good. The server holds off cancellations while it reads a message, and `transaction_timeout` needs version 17. | The standby ends a session whose statement and copied bytes have not changed for a minute. Each transaction checks the position, so a wrong verdict only costs time. |
| A refused token stopped each live endpoint. A dead one reads nothing, so it kept the process running, and no supervisor restarted that. | Only a gap stops one endpoint alone. |
| A stuck endpoint kept its run of decoded blocks, and each is stuck at other blocks. | It keeps only its own messages. |
| An endless response had no bound on memory. | 640 MiB for a block, and 16 MiB for any other result. |

The chains of v0.1.0, d2651fa and 872b478 exported with the balances that the API gives. They did so again after the activation of version 2 and changes of two producer keys, the fee account and the base fee, both resumed and from the genesis.
That was a single run, and is no test of the repository. `test/export` passed as root, as `nobody`, and beside six busy loops on its three cores. Its hold of 3 s could have expired before a slow submission, and now has 10 s.

`BenchmarkLargeBlocks`, with blocks of 100,000 payments, loaded 167,000, 179,000 and 173,000 payments/s into PostgreSQL 15 with its default settings, on a busy Xeon of 29 cores.
A devnet at 5,000 payments/s was followed with a lag of 2.4 to 2.8 s from the block's time.

## What is left

- No run has followed a live chain at 100,000 payments/s, or while a large snapshot was written. The webhooks' rate is not measured.
- An export starts at the genesis. A chain that is already pruned, without an object storage, cannot be exported.
- Neither command has metrics. Each endpoint syncs its file once or twice for each block, and looks at every payment.
- A gateway can delay an export by two minutes at a time with a slow response. It can stop one with a key change that a quorum has approved and nobody has recorded, as it can any verifier of proofs.
