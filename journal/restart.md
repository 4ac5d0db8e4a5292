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

## What remains

The 12.3 s consist of 1.6 s for the snapshot, 1.4 s of replay, 3.4 s until the state machines exist, and 5.9 s to copy and
finalize 31 solo blocks through the live path.

- The 3.4 s step took between 0.5 and 3.4 s over all starts. The entry store was a suspect, but stack samples of one start put 1.7 of
  2 s in `Ledger.Clone`, which copies the ledger into new memory for the embedded gateway. Faulting that memory in during the
  replay has not been tried.
- Solo blocks are not final, so the range download does not cover them.
- After an outage with 500,000 or more payments waiting, resends kept this machine overloaded until the end of the run.
