# The flash sale, and the time of each read

All figures come from a devnet of 20 nodes on one AMD EPYC with 32 CPUs, over loopback, with other jobs on the machine. The fsync cost was not measured.
Each figure is from one run.

## Flash sale

`zanzibar bench --scenario flash-sale` with 1 million wallets: 60,000 payments/s, 70% to one receiver, 10,000 subscribers, 20,000 polls/s and 1,000 old lookups/s.
At 3f0ec94, 40% of the old lookups failed and subscribers reconnected 11,498 times. Three changes followed:

1. A lookup decoded and hashed a whole stored batch, which exceeded the producers' budget. It now hashes only the requested payments (76b214c).
2. The feed kept encoding a busy receiver's events after its queue had filled, and its catch-up indexed every block (9da077f).
3. Catch-up woke the connection's writer for each event. It now writes 64 KiB at a time.

| | Target | With 1 and 2 (29 s) | With 3 too (17 s) |
| --- | --- | --- | --- |
| Payments, p99 | 100 ms | 94.7 ms | 62.7 ms |
| Polls, p99 | 100 ms | 51.2 ms | 27.1 ms |
| Old lookups, p99 | 100 ms | 65.0 ms | 52.4 ms |
| Refused reads; reconnects | 0; 0 | 0; 0 | 0; 0 |
| Merchant's event after the payer's answer, p99 | 100 ms | 524 ms | **306 ms, missed** |

The second build also has other changes, among them the batch pacing, so the gain of change 3 alone is not known.

### The merchant's events

At each seal the hot receiver gets 42,000 `final` events, 23 MB, and its stream sent the next preconfirmation only after them. The benchmark's merchant needs about 380 ms
for them, so encoding on several cores could not have helped. Each row adds to the one before, with one run of 19 s per value.

| Change | Merchant's p99 |
| --- | --- |
| None | 267 ms |
| Catch-up alternates slices of the final block with the tail. Payments whose certificate came with the seal get their `preconfirmed` event first. | 138 ms |
| The slices are spread over up to 650 ms. | 137 ms |
| A subscriber leaves the live feed once one round has given it `live_queue_bytes`. | 48, 48, 71 ms |

The pacing alone gained nothing. The connection's queue filled only after the kernel's buffers, which take up to 36 MB, so the live feed had sent much of the block before catch-up began.
The last row's runs had no refused read and no reconnect, and a p99 of 90, 52 and 53 ms for payments and of 60, 35 and 34 ms for reads.

A cursor already had separate fields for the final and the newest position, so its format is unchanged. The price is that a busy receiver's last `final` event comes about 620 ms after its first, not 380 ms.

## Reads

`go test ./test/readers -run '^$' -bench Reads -benchtime 12x`, after 8 s of 105,000 payments/s offered. Times are means of 12 calls, each to another gateway.

| Read | HTTP | WebSocket |
| --- | --- | --- |
| Receipt, recent | 0.38 ms | 0.22 ms |
| Receipt, old | 2.0 ms | 1.7 ms |
| Proof, old | 100 ms | 2.3 ms |
| Empty block | 0.43 ms | 0.29 ms |
| Large block, hashes | 161 ms | 122 ms |
| Large block, transactions (73 MB) | 271 ms | 258 ms |
| Large block, receipts | 135 ms | 214 ms |
| Large block, raw | 161 ms | 144 ms |
| One transaction of a large block, by index | 77 ms | 80 ms |
| Listing of 10; descending | 2.1; 3.3 ms | 1.7; 3.3 ms |
| Listing of 1,000; descending | 12; 13 ms | 14; 13 ms |
| `sequence` subscription, through one large block | | 242 ms |
| `payments` subscription with 5% of that block | | 276 ms |

Blocks with transactions were the slowest read per byte until 85f31af took go-ethereum's decoder out of their encoding. The largest remaining gaps are two small answers:
a transaction by index, and a gateway's first proof (the HTTP calls ran first). Their times suggest that each loads the whole block.


A transaction by index now reads one entry at a producer: 3.6 ms over HTTP and 2.9 ms over WebSocket. The first proof is unchanged. It needs the block's Merkle tree, so it downloads the block, which a
producer sends at 256 MiB/s at most. Another run took 19 ms, so the figure varies with the run. Sending only the hashes would move the hashing to the producers, and storing subtree roots would change the block file. Neither was built.
