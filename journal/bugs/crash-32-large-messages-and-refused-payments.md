# crash-32: floods of large messages or refused payments stall a node

Fixed, but for the first second of a flood of small payments.

**Found by** a model testing the fix of crash-31. 300 WebSockets that sent messages of 0.2 to 1 MB to a node with two cores stalled its payments for 1.8 to 5.7 s,
and left up to 3.7 s between a lone producer's seals. One small payment, unfunded or a copy, sent again and again, stalled payments for 1.2 to 2.1 s and delayed no seal.

**Cause.** A connection waited for its turn only after it had parsed a message, and one short turn paid for any length. A payment that parsed never waited.
So nearly all readers stayed runnable, and the event loops waited behind them.

**Fix.** A message of over 32 KiB plus 512 bytes per call holds a parse slot while it is parsed and its payments are submitted. There is one slot for every two cores.
The slots are separate from the turns, because a batch of reads would otherwise wait behind the whole flood once for every 64 calls. No slot is held across a read of the socket or a handler that may block.

**Test.** `TestOnlyLongCallsNeedAParseSlot` and `TestParseSlotCoversThePaymentHandlerButNoBlockingHandler` in `internal/api/jsonrpc` fail without the slots.
One run of the finder's script for each build, on a busy machine:

| Flood | Slowest payment before | After | Longest late seal before | After |
| --- | --- | --- | --- | --- |
| Malformed sends of 1 MB | 2.0 s | 0.85 s | 2.0 s | None |
| Reads of 1 MB | 2.0 s | 0.32 s | 3.3 s | None |
| Unfunded sends with a memo of 100 KB | 2.4 s | 0.07 s | 3.9 s | None |

**Cost.** An honest message of that length, such as a payment with a memo of over 16 KiB, waits behind a flood of them. A full batch of small payments needs no slot. Throughput at 60,000 payments/s was not measured again.

## Small payments

Only the outcome shows that a call was useless, so a session pays afterwards. It counts invalid and repeated calls, less the useful ones, and above 32 it waits for a rate limit that all sessions share.
Turns alone would not bound the producers' signature checks. Refusals for overload count neither way, so honest bulk senders do not wait behind a flood.
The filter of unfunded senders also recovers in vector lanes once it has a finding.

One gateway, all nodes on two busy cores, `bench --flood-copies 300` or `--flood-unfunded 300` beside another bench at 300/s. Each is one run, and gives the others' p99 in each second of the flood, in ms.

| Build | Copies | Unfunded |
| --- | --- | --- |
| Before | 627, 909, 483, 725, 758 | 200, 737, 594, 868, 545 |
| The limit, with a burst of 16,384 | 139, 13, 9, 21, 19 | 178, 631, 98, 35, 10 |
| A burst of 4,096, and vector lanes | 266, 14, 13, 12, 15 | 250, 270, 13, 11, 139 |

`TestBurstOfRefusedSmallPaymentsNeedsATurn` was an expected failure. `TestOnlyMostlyWastedConnectionsAreRateLimited` is new.

**What it leaves.** Each new connection sends freely until its first outcomes, which is the first second above. HTTP requests of up to 32 calls are not limited.
A connection whose calls are mostly resends waits behind a flood.
A message of up to 532 KiB is still validated without a slot, and needs none at all if it has enough calls. Floods of those were not measured.
