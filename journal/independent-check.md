# Independent check

This check is by a model that did not write the code. It used its own client, recorder and checker, built on go-ethereum and
gorilla/websocket, and none of the product's `bench`, `checker` or `client` packages. That code is not in the repository.

## Method

The expected behavior came from the requirements, the contract, the design, the fault list and `docs/`. All runs used the
devnet on loopback, with 100,000 wallets, on one 32-core machine shared with other work (load average 11 to 150). The fsync
cost was not measured, so the times below are not performance figures.

**Contract tests**, one case at a time: the flags of `devnet up`, resuming and every fault action; 28 valid and invalid
payments; batches of 1,000, and 10,000 calls on one WebSocket; each column of the fault table on both paths; voids; conflicting
spends across a partition; resending after finality and after a restart of every node; cursors, their expiry, heartbeats and
stale gateways; `/metrics` and `/readyz`; ethclient, with recomputed transaction and receipt roots; and floods.

**Fault runs** offered about 1,000 payments/s to random gateways and producers, with retries of the same bytes, pairs with one
nonce and some payments of 120 KiB. Each episode applied 2 to 7 random overlapping faults and then restored the cluster. An
episode wiped at most one producer and two brokers. The recorder kept every answer to a payment, and polled the status,
receipt, nonce and proof of about 4% of them. Nine readers resumed by cursor on random gateways. The checker compared all of it,
and about 3,000 balances, with the final chain. Proofs were verified from `docs/verification.md` alone.

| Commit | Faults | Seconds | Payments | Actions | Voided preconfirmations | Slowest void | Gaps over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24ec95f | random | 150 | 158,460 | 43 | 58 | 0.91 s | none |
| 45662e0 | random | 241 | 253,246 | 76 | 236 | 0.82 s | none |
| 9aac11a | random | 241 | 252,382 | 127 | 0 | | none |
| 5c0e845 | random | 272 | 284,714 | 145 | 297 | 0.95 s | 1.52 s (A10) |
| 5c0e845 | scripted partitions | 128 | 134,739 | 32 | 0 | | 2.30 s (A6) |
| cf43078 | random | 241 | 252,416 | 143 | 43 | 0.57 s | none |
| bc2c2cc, the last run | random | 203 | 213,706 | 131 | 149 | 0.97 s | 1.95 s (A11) |

A gap is the time between increases of the greatest `sealedHeight` on any node. Random episodes that killed all producers are
excluded. A second measure, from the producers' answers only, also showed 3.44, 1.55 and 1.77 s. Gateways saw a new height in time
in all three. The first is in A7. In the other two a producer's log shows a seal on time, and the late observation is unexplained.

## Result for each promise

| Promise | Result |
| --- | --- |
| 1. Seals at most 1.5 s apart | Missed three times: A6, A10 and A11. Each involved a solo producer. Log faults alone caused no miss. |
| 2. A majority of brokers first | Held. Every sampled proof verified, with three distinct acks. Of over 118,000 payments first sent while the log was certainly down, none was preconfirmed during that outage. |
| 3. Honored, or void in 5 s | Held. Each preconfirmation was final at its position or covered by a final void mark: 783 were, the slowest after 0.97 s. |
| 4. One outcome in 30 s | No payment was sealed twice, and no refused payment was sealed. Every accepted payment was final or rejected, except those of A9. |
| 5. No frozen view | Held. No call sent from 300 ms after the start of such an outage was answered `preconfirmed` before its end. |

No node panicked. No reader had a gap or a repeat, and every compared balance and final block hash agreed. Beside floods of 44,000
to 49,000 bad signatures or polls a second, 500 of 500 honest payments were confirmed each time, with gaps up to 1.02 s.

## Findings

The state is that of bc2c2cc. No code was changed for these findings before the last run, so the check must be repeated after their fixes.

| # | Finding | State |
| --- | --- | --- |
| A3 | **Wrong answer.** A solo producer, or a gateway that follows it, answers `unknown` and a null proof on the default path for payments that are preconfirmed or final. Reproduce: `cut producer-1 producers,gateways`, pay through a gateway, ask producer-1. Receipts correctly give -32005. | Open |
| A4 | The proof of a preconfirmed payment is null while its block is provisional, and can stay null after it is final in place. Reproduce: cut one producer off, kill the other two 100 ms later, let it honor the log, restart them. `docs/wallet-api.md` says that the proof stays available. | Open |
| A11 | In a three-way partition that began just before a seal, a solo producer sealed the following block about 1 s early. Its chain was dropped, and the greatest height stood still for 1.95 s. Some producer's own height rose at least every 1.32 s. Seen once, at a low load. | Open |
| A10 | A gap of 1.52 s, at a load average of about 150: one step of the survivor's event loop took 551 ms. | Probably CPU starvation; seen once |
| A9 | 98 payments were lost for good. A cut-off solo producer accepted them and was wiped before it met a peer. Two more that were accepted there became final after 30 s, once the client had sent them again. | A limit of the design; the docs say that such a payment has one disk |
| A6 | After all producers were down, one that starts alone first seals 1.7 to 1.8 s later. | Documented |
| A1 | A producer that is cut from its peers and follows through the log answers payments with -32005. The contract's table says "accepted at the next seal". | Documented; differs from the contract |
| A5 | A payment that only a solo producer accepted is `unknown` on the other side of a partition. | Documented |
| A2 | A fee cap that the balance cannot cover is accepted, because only the base fee is charged. Balances at old blocks give -32001. | Documented |
| A7 | Preconfirmations resumed 686 ms after all brokers were restarted (target 500 ms). With the leader cut from all gateways, calls took up to 4.0 s. A producer that heard a solo peer one way reported an old `sealedHeight` for 4.4 s. One run each. | Open, minor |
| A8 | `--alloc` refuses an address that is also a numbered wallet. At 40,000 polls/s of unknown hashes, 48% of reads of an old receipt on that gateway got -32005; at 10,000/s none did. | Open, minor |

## Not checked

Power loss, rolled-back or corrupt disks, slow disks, clock steps, a duplicate producer key, 400 readers after 90 s, stalled readers,
the binary stream, viem, ethers and cast, 2 million wallets, overload by valid payments, and real networks. Promise 2 was checked
by signatures and outages, not by reading the brokers' disks.

## Fixes after the last run

The independent check has **not** been repeated since these.

| Finding | Fix | Evidence |
| --- | --- | --- |
| `unknown` or a null proof on a solo producer's word | On the default path both need a quorum barrier, or give -32005. | The contract tests ask a cut-off producer and a lone one. |
| An early solo seal, and then a gap of up to 1.95 s | A seal without a timed report is dated one interval after the previous one. It used to keep the previous seal's time. | `TestSurvivorDoesNotSealEarlyAfterAnUntimedSeal` failed on all 8 seeds before the fix. |
| Valid large payments rejected while their predecessor waited for the leader (`poison-then-kill`, 1 of 2 runs) | The reject delay starts again while any accepted payment lacks a verdict, for at most 24 s. | `internal/gateway/resubmit_test.go`. The cause was inferred from the code, not from a trace of that run. |
| Proofs lost with the leader | A producer without a leader archives the certificates in the heartbeats that gateways show it. | Untested, and partial: a certificate that was never broadcast is still lost. |

The first version of the schedule fix also advanced the estimate when a final block replaced a solo chain. Seed 12523 of 30,000 then showed a gap of 1.518 s,
and passed without the fix. The estimate now advances only along one chain. Seeds 1 to 30,000 pass, with a worst gap of 1.409 s.
