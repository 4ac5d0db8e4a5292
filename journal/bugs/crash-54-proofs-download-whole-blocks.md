# crash-54: each proof of an old payment downloaded its whole block

**Found by** a model testing slow links.

**Symptom.** 200 proofs a second took 2.3 Gbit/s from the producers. On links of 100 Mbit/s most of them failed, and solo seals followed.

**Cause.** A gateway built the Merkle paths itself, for which it needed every payment of the block. It kept the trees of 8 blocks, so proofs of scattered payments always missed.

**Fix.** A producer sends the paths (`payment-paths` in the archive protocol), for the finality proof and for the preconfirmation. The gateway checks them against the signed roots.
The producer reads a block once, keeps the top of its tree at one byte per payment, and then reads 64 payments for each path. These requests have a budget of one core, apart from the lookups.
A producer of df36867a answers with 404, which makes no producer suspect. The gateway downloads the block only if such a producer is there and no newer one answers.

One run of the finder's script for each build, with 6 gateways, all nodes on 3 cores of a busy machine, and 100 Mbit/s:

| Build | Proofs served | Failed | Void marks | Payments' p50 |
| --- | --- | --- | --- | --- |
| Before | 765 | 1,241 | 1 | 145 ms |
| After | 4,993 | 0 | 0 | 30 ms |

**Tests.** `TestProofOfAnOldPaymentDownloadsNoBlock` in `internal/api/walletapi`, `TestPathsGiveTheProofsOfTheWholeBlock` in `internal/protocol/proof`, and `TestPaymentPathsBesideAProducerThatLacksTheMethod` in `internal/storage/archive`. Every test that calls `CheckReader` now checks the paths too, also from the object storage.

**Cost.** Each proof of an old payment takes one more request, also when many are of one block. A producer keeps up to 32 MiB of trees.

**The same mistake elsewhere.** A payment by its index and a block's payment count already read no block. Calls that return a block, its receipts or its logs still download it. So does the proof of a voided preconfirmation, whose detached certificate has 32 bytes for each payment of its block.

## A merged solo chain was downloaded again

A lead of the same kind: after returning producers had merged a solo chain on 100 Mbit/s links, an archive sent them about as many bytes again.

A node that lacks a final seal asked the archive for the block after its own final one, although it held nearly all the solo blocks up to that seal. Each request also starts a download that runs ahead. It now first asks for the last block of its own chain, which shows all earlier ones to be final. If that block is on another fork, it goes on as before.

The blocks that the archives served after an outage of 25 s, counted by a patched build: 30 in one run before, of which the receiver held 25; 68 with the change in producers only, because each gateway then started a download; 6, 17 and 22 with it in both. A producer that is still far behind fetches and downloads at once, so a few blocks still arrive twice.

`TestCatchUpDownloadsOneOfTheBlocksThatTheTreeHolds` in `internal/state/entrytree` is the test. A node on another fork downloads one block more. That delayed the first final block of a producer whose own solo chain was abandoned, which a simulator test showed, so a producer skips nothing on its own chain.
