# Reader fan-out, cursors and catch-up

## Problem

At 3,000 payments/s the chain grows by about 2,000 batches/s. One of 12 gateways serves 167 full-stream readers
or 8,350 address subscriptions, and a merchant should hear within 10 ms. One write per reader and batch would be
334,000 system calls a second on each gateway. After a partition, 400 readers want 90 s of history, 25 GB as
JSON. Any of them may resume on another gateway, which may be behind, or may never have seen the entries that
the reader got.

## Structure

| Option | Verdict |
| --- | --- |
| A goroutine per subscription that reads each view | Not built. 8,350 wake-ups for each of 2,000 views a second. |
| A shared ring of encoded frames with an offset per reader | Not built. Cursors must work across gateways, so a second path from chain positions is needed anyway, and the two must agree at the seam. |
| One function from (position, view) to events. Readers with equal positions share a feed; all others run it alone. | Chosen. Joining is a comparison of two positions, and leaving is always possible, so a slow reader needs no buffer. |

## Measurements

`go test ./internal/api/readerapi -run xxx -bench . -benchtime 1x`: one gateway's reader API over an in-memory
chain, with its clients in the same process, on loopback. There is no fsync or consensus in these figures. The
machine is a 32-vCPU AMD EPYC VM that other jobs shared (load average 4 to 10). Cores include the clients and
the generator, which take 0.7 to 0.9 cores with a single reader. Each variant ran three times, alternating with
the chosen design; the ranges give the best and worst runs.

| Load | Variant | Cores | p99 from view to live reader | Time to catch up |
| --- | --- | --- | --- | --- |
| 167 full-stream readers | pause of 60 µs per reader between writes | 1.4 to 1.5 | 13 to 17 ms | |
| | no pause | 6.8 to 9.1 | 5 to 12 ms | |
| 8,350 merchants, one connection each | heartbeats in 12 shards | 1.9 to 2.1 | 3.9 to 6.6 ms | |
| | all heartbeats at once | 1.6 to 1.9 | 14 to 39 ms | |
| 34 readers catch up 90 s | shared events of 64 KiB | 3.9 to 5.3 | 1.4 to 3.3 ms | 1.0 s (the budget) |
| | one event per batch entry | 10.8 to 13.4 | 2.6 to 7.3 ms | 4.2 to 4.8 s |
| | encoded for each reader | 10.1 to 10.7 | 12 to 18 ms | 1.0 to 1.3 s |

Without the pause, 12 gateways would need more than 70 cores for 2,000 readers. It costs full-stream readers
about 6 ms at the median, and merchants nothing. The pause has since doubled: see [reader-scale.md](reader-scale.md).

All 400 readers on one gateway, one run each: 22.1 s with a budget of 1 GiB/s (3.4 cores, live p99 8.3 ms), and
11.8 s with 2 GB/s (5.4 cores, 5.2 ms). The default is the second. On real machines the link is the limit, so the
budget must be set below it.

### On the 20-process devnet

These are single runs at 3,000 payments/s on the same VM, while other jobs kept it between 20% and more than
90% busy and shared its disk. They show correctness and CPU cost. The latencies need a machine of their own.

| Run of `zanzibar bench` | Result |
| --- | --- |
| `--merchants 200 --merchant-addresses 5`, twice | A merchant hears 0.1 and 0.3 ms after the payer at the median, and 9.2 and 4.6 ms at p99. |
| `--readers 2000 --reader-protocol binary --merchants 1000 --merchant-addresses 100`, twice | No gap or repeat. The 12 gateways use 7.1 and 5.5 cores. Preconfirmation p99 is 147 ms and 1.8 s, against a target of 20 ms; the load generator's own p99 lag was 95 ms and 0.95 s. In a gateway's profile, socket writes take 58% and the feeds 10%. |
| `--scenario catch-up-herd` | No gap or repeat. All 400 readers caught up 14.9 s after the heal, of which 5.9 s passed before their first event. The worst block gap (1.25 s) and the p99 (535 ms) of the whole run missed their targets. |

The payroll example paid 100,000 salaries from one key in 7.3 s.

## Cursors

A cursor holds the first block that is not final for the reader, and the hash of the newest entry that it got
before finality. That hash stands for all ancestors, so a gateway decides from one comparison whether it holds
the reader's chain, contradicts it, or is behind.

The position of a void is harder. Each gateway keeps the entries that left its view, which give the exact
position and the payments. Without them, my first plan was the block's void mark. That is wrong in one case: an
old leader with uncommitted batches goes solo, so its mark lies after the point where its chain left the one that
the reader followed. The cursor therefore also holds the epoch, and the mark is used only as far as entries of
that epoch precede it. `TestVoidPrecedesAMarkThatIsPastTheDivergence` has the case.

A void notice has no addresses, so a gateway that never saw the batch cannot tell a merchant about a voided payment
that was then rejected. It sends a void by position as well. Addresses in the notice would remove that event.

## Wrong guesses

- A merchant's voids first went out in chain order, with a "voided below" slot in the cursor. The random test found
  a repeated void on two cores: the reader had moved, between two voids, to a gateway that held a fork at another
  index. The opposite order of forks would have lost a void. Voids now go newest first, so each cursor is an
  ordinary, shorter position on the abandoned chain, and the extra field is gone. The same review found that a
  payment that only a provisional block honored got no void when that block was abandoned; the cursor now moves
  onto that block. 2,000 seeds then passed twice, after two faults of the test's generator were corrected: it
  opened one epoch on two branches, and its chain could end below an abandoned block.
- The first merchant p99 was 34 to 39 ms. The cause was the probe: it followed every payment, and spent that time
  decoding the 3,000 `final` events of each seal.
- Cursors are not authenticated, so they are input. One with the greatest block number overflowed an index and
  panicked; `FuzzWalk` has it as a seed. A reader that starts far in the future woke for every batch, and now
  waits for seals.
- The first heartbeat had no cursor. A merchant that starts at the tail and loses its gateway before its first
  payment then had nothing to resume from. Heartbeats now carry a checkpoint.
- In the SDK, each of a wallet's 16 senders first backed off alone. The retries then left out of nonce order and
  failed again: against a test server that drops every third response and refuses gaps at once, 1,500 payments
  took 52 s under the race detector. With one pause for the whole wallet, the package's tests take 4.7 s in all.

## Voids for a merchant that resumes elsewhere

`survivor-voids` failed once in CI: a merchant got no `void` event for 171 preconfirmed payments. Its gateway went stale, so it resumed on the next. When the leader was killed,
the gateways' views ended up to three entries apart. The second gateway had not applied the entry in the cursor, so it could match none of the others either, and sent only the void of the position.
That is documented, but the checker ignored that event, and the notices that name the payments come only when a producer returns.

| Option | Runs that lacked the events, four devnets at once on 32 shared cores |
| --- | --- |
| As it was | 4 of 16 |
| **A view also lists the entries that the gateway held but had not applied when a solo chain replaced them** | 1 of 32. That gateway probably had not received the entry. |
| Void the known payments of the same epoch, then the position | Not built. The newest payments would still lack their events. |
| Hold back the void until the notices exist | Not built. It would come later than 5 s. |

For the rest, the checker now records the void of a position, but only on a resumed connection, and only for payments before it in the stream.
