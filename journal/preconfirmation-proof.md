# The preconfirmation proof

## Problem

A merchant must check, with the genesis alone, that a payment has a promised position and that three brokers
stored it. Brokers acknowledge cumulatively, so the three acks are for different, later entries than the one
that holds the payment. A block has up to 100,000 payments in thousands of entries, and nothing may be signed
per payment on the hot path.

## Options

Only the last was built. The sizes of the first two are estimates.

| Option | Size | Why not |
| --- | --- | --- |
| The entries from the payment's batch to each acknowledged one, linked by hash | The whole batch (up to 1 MiB) and all that follow | An entry's hash covers its body, so no part can be left out. The proof grows with the time since the payment. |
| A signature for each payment from the producer and each broker | About 400 bytes | Four to six signatures per payment, on every node's hot path. |
| A running Merkle root of the block in each entry; signatures cover root and count | 3.1 KB of JSON at 3,000 payments, 3.8 KB at 100,000, with two distinct counts | Chosen. One certificate per block serves all of its payments. |

## Decisions

- The roots are not in the proof. The verifier computes each from its path, so there is no redundant field
  whose change could go unnoticed.
- A path that no statement uses, a repeated broker and an unsorted list are refused. Otherwise a changed proof
  could still verify. The test applies more than 1,000 single changes to the JSON form.
- Leaves have no domain prefix, unlike in RFC 9162. The signed count fixes the depth of each leaf, and the
  verifier insists on that depth. A test presents an inner node as a payment.
- The proof names only a hash. My first till example trusted the amount in the gateway's event, which made the
  proof pointless. `VerifyPayment` in the SDK therefore takes the fields from the signed transaction.

## Cost

`go test ./internal/protocol/proof -bench .`, one run on a 32-vCPU AMD EPYC VM that other jobs shared.

| Payments in the block | Build without a cache | Build with the cache | Verify |
| --- | --- | --- | --- |
| 3,000 | 864 µs | 9.4 µs | 108 µs |
| 100,000 | 28 ms | 11.3 µs | 167 µs |

Without a cache, 100 merchants asking in the same second would take three cores at the peak rate. The cache
keeps every full subtree of the last eight blocks, at 64 bytes per payment, so any prefix's root and path cost a
logarithmic number of hashes. It needs no invalidation: each build compares the tree's root with that of the
newest entry, and rebuilds after a fork.
