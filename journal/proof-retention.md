# Keeping void marks and proofs available

The [audit](independent-check.md) found a void that no node reported for 8.9 s (C4), 63 null proofs of final payments (A4),
and statuses that went back from `final` (B9).

## Void marks

The survivor's log confirms the audit's guess. It had loaded a snapshot of block 910, and its backfill, which starts at the oldest block, was
still failing 12 s later. The polls asked from block 908. It lacked three blocks, asked its dead peers, and refused the whole call.

| Option | Verdict |
| --- | --- |
| Answer for the part of the range that is known | Not built: the answer has no field for that, so it would be a false empty list. |
| Backfill the newest blocks first | Not built: 10,000 full blocks take hours at the backfill's rate. |
| Put the marks in the ledger snapshot | Not built: it changes the snapshot format, and old snapshots would still lack them. |
| Copy the marks from the peers right after the snapshot, into one file | Built. A failure does not stop the start; a background task tries again. |
| Keep the marks of the last 10,000 blocks in every node's memory | Built too. |

I thought the copy was enough. The next audit run refused the call on a survivor that had never been wiped: at 20 disk operations a second, final blocks
had left its window before its archive had written them. Gateways failed through it 590 times. The archive now reads its write queue too, and
with the cache a gateway needs no producer's history at all. A call is still refused while no leader, solo or not, has answered for 500 ms.

## Proofs

| Cause | Evidence | Fix |
| --- | --- | --- |
| A void reverted entries that the block's one certificate named, so it was dropped. | With the fix disabled, the new simulator check fails 103 of 3,000 seeds (from 910,000); with it, none. | Detached certificates |
| A lesser certificate plus a silent producer counted as an absence. | One audited null took 2.0 s on a producer that was cut from its peers. | -32005 unless every producer has answered |
| Only a gateway had the certificate, and its probes offered it for just 5 s, unconfirmed. | A process test fails without the uploads. | Every node uploads until two producers have it on disk |
| A node that held the certificate answered null while the log was stale. | Reading | -32005 |
| A slot was overwritten in place. | Reading | Two slot files; a write replaces the lesser certificate |
| A gateway that installed a snapshot dropped the certificates of its open blocks. | Reading | It uploads them as detached ones |

Not all 63 were losses. That checker counted a payment as preconfirmed if any answer said so, even a later one, and brokers can acknowledge a block after it
is final. The reports do not say how many were of that kind.

### After a void

| Option | Verdict |
| --- | --- |
| Keep every earlier certificate of the block | Not built. A payment just before the mark may be covered only by a certificate whose acks lie after it. |
| Keep the certificate and the Merkle path of the last honored payment | Not built. It is small, but misses a payment that is sequenced again at its promised index, which also counts as honored. |
| Keep the certificate with all payment hashes that it signs | Built. It needs no block, so a second void changes nothing. It costs 32 bytes per payment, in blocks with a void only. |

### Uploads

Probes could have carried more certificates, but the sealer that answers them cannot tell what the archive has on disk. Waiting for two producers before
the answer would add a hop and an fsync to every preconfirmation. So uploads use the archive's HTTP connection, off both event loops. A producer checks
the signatures and its own stored block, and only for a certificate that is better than what it has. The simulator checks what a node passes to its
uploader; the transfer has unit tests and one process test. The CPU cost of the uploads was not measured.

`survivor-voids` at 20,000 payments/s on a shared 32-vCPU machine, then 41 proofs from before the mark, in one batch, from each of 15 nodes:

| Build | Proofs | Seconds for all, three runs |
| --- | --- | --- |
| Before (7599c73) | 615 of 615 | 0.51, 1.50, 0.73 |
| Detached certificates (400 KB on each producer) | 615 of 615 | 3.25, 2.11, 3.49 |
| With one shared lookup per block | 615 of 615 | 0.73, 0.74, 0.43 |

The first two rows alternated. The old build lost nothing in this scenario, presumably because the survivor had a certificate of all that it kept.
The run did show that each call of a batch downloaded the detached certificate for itself.

### What remains

A certificate reaches a disk only once its block is final. A later audit run lost proofs that were served under 200 ms before a power loss of every node.
The payments were honored. Closing that needs an fsync before each answer, or brokers that acknowledge old blocks again.

## Statuses

On the default path only `unknown` needed a quorum leader's word. A node that followed a solo leader, or had just resumed from a pause and gone solo
for 20 ms, answered `accepted` for its open block, which the majority had made final. The barrier itself was right. `accepted` now needs a quorum
too. `provisional` and `void` can still follow a `final` from the other side, as the contract's table permits.
A later run had 13 such answers from producers that had just resumed beside a working quorum. So a solo view that is under 250 ms old now waits for a quorum
before it answers. Only a unit test covers that.

## A corrupt header in the active block file

Left as it is, from reading only. The producer drops its later blocks of that file, but its promises and its accepted tip are in the entry store, so it
cannot vote from the older height. A final block is on two producers, so a loss needs a second damaged disk.
