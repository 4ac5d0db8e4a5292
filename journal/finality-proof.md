# A proof for every confirmed payment

## The problem

Only a preconfirmation had a proof. In a healthy run 0.05% to 4.6% of payments became final without one, and the till never
released their goods. A power loss of every node at 60,000 payments/s lost the certificate of the open block, and with it the
proofs of 56,891 payments that all kept their positions. A certificate cannot be made again, because brokers keep only a window.

## Options

| Option | Verdict |
| --- | --- |
| Sync the certificate before each answer | Not built. It adds an fsync to every preconfirmation, and does nothing for payments that have no certificate. |
| Carry the newest certificate in the next entry | Not built. It changes the entry format and adds about 600 bytes to each batch. The last certificate before a crash still has no next entry. |
| Put finality signatures in the producers' statuses and heartbeats | Not built. It signs on the seal path, and gives nothing for blocks that are already stored. |
| A producer signs any block of its final chain on request | Built. It needs only the history, so no crash loses it, and it covers old blocks. |

The last option alone fails with one producer left. So each producer also asks its peers as soon as a block is final, and stores two signatures
per block. A sweep fills the slots of older blocks and corrupt slots. Both signatures are stored, not only the peer's, so that an old
block stays provable after a producer's key is replaced.

The statement is the block's number, hash and payment count. The header has the Merkle root but not the count, and without the count an
inner node would pass as a payment.

A producer signs from its write queue, without waiting for the archive's fsync: a final block is already on two disks. A node asks all
producers at once and returns at the second signature. Asking in order with the usual 100 ms hedge would have cost that much beside a paused
producer. Requests are bounded per producer and never canceled, because a canceled request closes its TLS connection.

## Measured

Devnet with 3 gateways on a shared 32-vCPU machine, loopback, brokers killed so that every payment is answered as final. One
`zanzibar_getPaymentProof` right after each `zanzibar send` had exited, each for a new block:

| Producers | Calls | Time, ms |
| --- | --- | --- |
| All up | 6 | 1.3 to 1.7 |
| One paused | 6 | 1.2 to 1.7 |
| One killed | 6 | 1.1 to 1.7 |
| All killed, then one started with one gateway; blocks of this build and of 3f0ec94 | 22 on each node | 0.7 to 2.3 |

`restart-all` at 3,000 payments/s: 1,051 of 1,051 sampled payments had a proof. That run lost no certificate either, so the loss itself is shown only by
payments that never had one.

## Uploads

Each of twelve gateways sent each block's certificate to three producers, and sent it again until two confirmed it.

| Option | Verdict |
| --- | --- |
| No uploads of attached certificates from gateways | Not built. `zanzibar_getPreconfirmation` would lose the case in which only a gateway survives with the certificate, which its documentation promises. |
| Upload only around an interruption | Built. A gateway keeps the certificates of 16 blocks, and uploads them when a final block is late or has a takeover. Detached certificates go at once. |

Producers still upload to each other. The saving in CPU was not measured.

## What remains

If two producers stop within the round trip after a block becomes final, the third has only its own signature. It serves the preconfirmation if there
is one, and otherwise -32005 until a peer returns. The same holds for a block that it learned from the log after both peers had stopped.
