# The gateways' CPU time at 300,000 payments/s

**Problem.** At 7ffedd00 twelve gateways took 30 µs for a payment, of about 85 on the whole machine. Each spent 1.3 µs on a payment of another gateway, against a target of 0.7.

**Result.** Another's payment takes **0.92 µs, which still misses the target.** All gateways take 27 µs at 300,000/s, and 23 at 400,000/s, where each wake-up does more work. The generator fell from 6 to between 3.7 and 5 µs.

| `experiments/gatewaycost/measure 300000 --send-to gateway-0..9` | 7ffedd00 | 91b162d8 |
| --- | --- | --- |
| p99, ms | collapsed; 244; 135 | 164; 160; 59 |
| The cheapest gateway without clients, µs | (collapsed); 1.52; 1.27 | 0.93; 0.92; 0.92 |
| All gateways, µs | (collapsed); 29.6; 30.0 | 26.4; 27.1; 27.3 |
| Steal time, core-seconds | 58; 5; 3 | 35; 4; 1 |

The runs alternated on 32 EPYC vCPUs with AVX2, on loopback with fsync, for 10 s from a cold start. 91b162d8 also has changes of the producers, and their far links of the undo journal help gateways too.

## Changes

Each gain is from a Go benchmark or from `scripts/profile 25000` with one gateway, on a Xeon whose other cores were busy. Trust them to about 20%.

| Commit | Change | Its own gain |
| --- | --- | --- |
| 2c0eb6b8 | A batch records the first 8 bytes of each hash, and a gateway hashes on demand. | `BenchmarkFollowChain`, decoding: 298, 224, 265 ns, then 139, 104, 127, with 8 lanes. Twelve gateways gain it. |
| 2c0eb6b8 | The tracker finds its payments in a batch by prefix and bytes. A receipt reuses the parsed call. | The lookup: 0.28 to 0.15 µs. The second RLP decoding, about 0.2 µs, is gone. |
| 2c60b055 | A bare transfer is applied without its effects. | Applying: 328 and 401 ns, then 308 and 425. **Not shown:** the ledger waits for memory. The leader uses the same function. |
| 6f53231f | Hex in 128-bit vectors | For 116 bytes, 182 to 67 ns to decode, and 203 to 48 to encode |
| 6814244a | The goroutine that encodes a group of receipts writes it. | Encoding and copying, with the vector hex: 1.37 to 0.85 µs. A goroutine start for each group and a second one for each write are gone. |
| 7bceb258 | At most 40 sampled signature checks a second | 0.3 µs of a payment at 25,000/s, computed from the profile |
| 7b64a37c | A link's goroutine runs the step unless the loop is busy. | Not timed alone. It saves one wake-up for each batch. |
| a89694f3, 20d2319f | The generator reads the start of a receipt, parses one in 32, and keeps pending calls in pages. | 8.0 to 5.5 µs, of which parsing 1.55 to 0.16 |

With the changes up to 6814244a, that gateway's total fell from 20.4 to 17.0 µs, the relay of the log included.

### Hashes on demand

[An earlier note](cheap-replicas.md) said that lazy hashing saves nothing, because one lookup needs all hashes. With the prefixes, a lookup needs one. They add 5.7% to a batch, and so to the log and the history.

- A table hashes single payments until that has cost as much as hashing all of them in lanes, and then does so once. No pattern of requests costs more than twice the old work.
- A proof of a block in memory hashes only the groups of 64 that it needs. The cached tree keeps no reference to the block: eight of them would have retained 400 MB. A block from the history is still hashed whole, so that it is loaded once.
- Four bytes would let a sender fill one bucket of the index cheaply. Whole hashes would cost as much to send as to compute.
- Whatever decodes a whole batch, such as an audit, compares the prefixes with the hashes.

## Tried or considered, and not kept

| Option | Why not |
| --- | --- |
| Hex in 64-bit words | It gained only 30%. |
| One system call for all TLS records of a batch, [again](transport.md#long-messages) | With batches of 60 KB on a real devnet, gateways took 1.00 and 0.97 cores against 1.02 and 0.99, and brokers 0.49 and 0.50 against 0.51. That does not pay for the lost overlap on a real network. |
| Reading a busy WebSocket only when a Submit is due | An estimated 0.3 cores. Go's poller wakes for the bytes anyway, and it adds 1 ms. |
| Reading an entry straight into its own buffer | Go zeroes that buffer, which costs what the copy does. |
| Trusting a broker's hash of an entry | About 0.05 µs. A gateway would then apply a batch that a broker's memory had corrupted. |
| Net changes of a block in place of its payments | One `pending` read needs the batches applied, so only a load without wallets would gain. |
| Scanning a JSON-RPC batch once | 0.25 µs, but its calls would be allocated before the budget has admitted them. |

**What is left.** Of the 0.92 µs, about 0.3 reads and decrypts the bytes, 0.25 is the ledger, and 0.25 is the fixed cost of messages. A gateway wakes about 2,000 times a second, which took 90 ms of each second on the Xeon, a quarter of it in Go's scheduler.
In the path of its own payments no function has over 0.4 µs.

## Other loads

Three runs each on the same kind of machine. Steal time is in core-seconds, and spoiled most runs of d2af1fb1.

| Load | Commit | p50 / p99, ms | Steal time |
| --- | --- | --- | --- |
| 400,000/s for 10 s | 91b162d8 | collapsed; collapsed; 192 / 990 on 27 cores | 48; 4; 1 |
| 100,000/s for 8 s | 91b162d8 | 13.8 / 23.1; 13.3 / 23.4; 12.2 / 22.8 | Not recorded |
| One sender on one WebSocket, 250,000/s for 6 s | d2af1fb1 | collapsed; 63 / 331; 36 / 84 | 213; 1; 0 |
| HTTP batches of 100, 300,000/s for 6 s | d2af1fb1 | collapsed; collapsed; 70 / miss | 163; 93; 77 |

The best run at 400,000/s confirmed 310,000 payments in its first second, and about 400,000 from the fourth on. The likely cause is the growth of the heaps, to 20 GiB in all. The batches had no quiet run, so their limit is unknown.

**Wrong guess: the spacings set the p99 at 100,000/s.** `experiments/gatewaycost/submit-spacing.patch` spaces Submits by 2 ms at that rate, in place of 4. It ran alone, and with batches 2.5 ms apart.
Only two of the nine runs had no steal time: 13.3 / 24.9 ms on 12.5 cores without either change, and 11.3 / 24.2 ms on 14.7 cores with both. The median gained the expected 2 ms, and the tail too little to pay for two cores, so neither is kept.
The next suspects are the seal and the handover, which were not traced.

## The default stays twelve ledgers

Light gateways would save about 7 µs of a payment, or two cores at 300,000/s. They are still not the default of `devnet up` or `init`:

- With stock wallets' reads they cost more. At 2,000 wallet payments/s on four cores, nine light gateways of twelve took 1.38, 1.45 and 1.44 cores, and twelve ledgers 1.02, 1.14 and 1.15.
- Any one gateway of the default serves everything. With three replicas, the loss of those three ends all reads and streams at the other nine.

Their memory does not depend on the wallets: [with 100 million](where-the-time-goes.md#after-the-redesign) they held under 0.5 GiB, and 1 GiB in an overload.
In runs of 8 s with 3 MB of payments, the brokers sent 80 MB to twelve ledgers, 49 MB with ten of those light, and 226 MB with 100 gateways of which 98 were light (one run each).
So a light gateway adds 0.2 MB/s of headers and heartbeats. At 300,000/s, 100 of them would receive 65 MB/s together, against 45 for each gateway with a ledger.

**A test of their reads found nothing.** 24 wallets paid through five gateways, three of them light, and chose one at random for every call. After each of 22,144 payments they checked three of: the pending nonce, the balance, the transaction, its status,
its proof, a resend and the height. Meanwhile replicas and light gateways were delayed, frozen, cut off, paused, throttled and killed, the leader was killed and cut off, and three brokers were paused. None of 136,892 unmarked answers was wrong or a false null.
