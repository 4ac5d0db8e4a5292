# Answers about pruned payments

## Problem

With `retention_blocks = 20`, a payment that had left the retention gave a null receipt, the status `unknown`, an empty `zanzibar_listPayments`, and `nonce too low` on a resend.
A wallet reads all four as "it never happened" and pays again. The cause: `Index.Compact` deleted the index together with the blocks.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Once anything is pruned, every unknown hash gives an error. | No disk. A mistyped hash, a payment that never arrived and every real `nonce too low` become "cannot tell", for the life of the chain. | Only as the fallback where the index is lost. |
| A Bloom filter of pruned hashes. | About 2 bytes per payment, but 0.1% of false matches per filter, growing with their number, and no block number. | Rejected: a false match says "do not pay again" about a payment that never executed. |
| Keep the whole index. | 48 of the 186 bytes per payment. | Rejected for its size. |
| Keep the hashes, and the last slot of each address. | 16 bytes per payment, and per address and file. | Chosen. |

The figures are computed from the formats. The last slot of an address is enough to decide whether a listing from any cursor would omit a payment, so addresses without pruned payments list as before.

## Decisions

- The condensed files are a second `Index` in a directory of their own. The first idea was to condense in place during merges. Then a raised retention would have served
  listings from files without their address items, and the file format has no flag for that.
- A block is deleted only once its index is in a file. The newest 128 blocks are indexed in memory only, so with a short retention a crash would otherwise lose their hashes.
- The pruned index cannot be rebuilt, so new disks copy it and backups hold it. Otherwise replacing the producers one by one would make the whole cluster uncertain.
- A receiver that needs only a part of a condensed file cannot drop an address whose last slot lies beyond that part, because it may hide earlier slots. It clamps the slot instead.
- The answer is an error, not the status `final`. Keys have 62 bits: a chance match has a probability of 2 × 10⁻⁸ per lookup after 10¹¹ payments, but a payer can find two of its own
  payments with one key in about 2³¹ tries. That misleads nobody about a payment that they signed themselves, but it is no evidence for a receiver.
- A wrong first version said "the payment is final in block N" on a match, with that caveat in the documents only. It would have let a payer show a merchant a payment that never executed.
  The text now says "cannot tell" and names the match. The alternative, 160 bits per hash, takes 29 bytes per payment and a second decoding of every block when it is pruned.
- In the fallback, polling for a payment that was just sent still works: a send returns once the payment is accepted, and then every node knows it after its barrier.

## Left open

The pruned index has no bound. A retention now cuts the growth of the disk to about 9%, not to zero.
