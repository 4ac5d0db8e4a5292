# A long run with a retention and an object storage

## Problem

The target is 50,000 payments/s for 30 minutes on one machine, with wallets' reads, a retention and an object storage, and no drift in latency or memory. It had never been run.
Nor had any process applied snapshot deltas without a changed constant.

## Method

```sh
GOEXPERIMENT=simd go build -o /tmp/zanzibar ./cmd/zanzibar && go build -o /tmp/soak ./experiments/soak
export ZANZIBAR=/tmp/zanzibar SOAK=/tmp/soak
STORAGE_DIRECTORY=/dev/shm/storage AFTER_LOAD="experiments/soak/verify long" \
  experiments/soak/run long --rate 50000 --duration 30m --reads 10000 --old-reads 5
$SOAK summarize long
experiments/soak/deltas deltas
```

The devnet has 3 producers, 5 brokers, 3 gateways, 2 million wallets and `--retention-blocks 60`, a flag that was added for this. SeaweedFS runs on loopback, with its data in a tmpfs.
All of it and the bench share 8 vCPUs of a 32-vCPU Intel Emerald Rapids VM. Other work kept the load average at 65 to 120, and wrote to the same disk.
A 3-of-5 fsynced write took 0.41 ms at the median and 2.45 ms at p99, an fsync 0.29 ms, and a round trip 0.01 ms.

One bench process carries the whole run. It takes 28 to 30 GB, and 8 to 9 minutes before the first payment: 4 to 5 to draw the schedule on one core, and 3 to sign. That was left as it is.

## Two runs that collapsed

| Run | What happened | Cause |
| --- | --- | --- |
| 3 minutes, `--old-reads 200` | From 164 s the goodput fell to a tenth. The sealer had steps of up to 522 ms, and sealed alone. 9% of the payments were misses. No check failed. | Each old receipt downloads and verifies a block of 7 MB. SeaweedFS took 2 to 3 cores, and a producer grew from 0.5 to 2.0 GB. |
| 30 minutes, `--old-reads 5`, ended after 8 | From 337 s the goodput stayed at a third. | SeaweedFS took 2.8 cores at a higher priority than the gateways and the signature checks. With `renice 19`, the goodput rose from 17,000 to over 40,000/s in the next second. |

The first guess for the second run was the merges of index files, which cost SeaweedFS 2.3 cores for 20 s. They explain a smaller episode at 150 s. The lasting load had another cause, which the next run showed.

### A bound for the reads of expired blocks, which was removed and restored

Every class of a producer's history requests has a bound on its CPU time, except those from the storage, "because they mostly wait". They do not when blocks are large.
a15df2f8 gave them 128 MiB/s, and refused a read that would wait over 250 ms.

A duty cycle, as for local lookups, was rejected: it would count the storage's round trip as work, and so throttle small blocks. Reading only a payment's bytes would skip the check of the block's hash links.

On the idle chain of the next section, one producer got 200 reads a second of payments in random expired blocks for 6 s. Three alternating runs; its peers, which it asks after a refusal, had the bound in all:

| Build | Its cores | Its peak RSS, MiB | Reads served per second |
| --- | --- | --- | --- |
| Without the bound | 1.75, 1.48, 1.49 | 1,500, 1,500, 1,518 | 144, 120, 119 |
| With it | 0.65, 0.62, 0.61 | 1,024, 1,055, 1,025 | 65, 65, 65 |

The collapsed run was not repeated with it. It was reverted, because `zanzibar_listPayments` fills its page however long that takes. By calculation, the default page of 100 payments in blocks of 7 MB then needs 5.5 s.
The SDK gives up an attempt after 4 s, and the cache holds too few blocks for the next to get further. It was restored once [a page ended early](bugs/api-39-listing-outlasts-the-timeout.md): [crash-48](bugs/crash-48-unbounded-reads-of-expired-blocks.md).

## The run

The build is 73d50ccc with that bound, and SeaweedFS has niceness 19. **All 90,016,231 payments were confirmed without a resend, and every check passed. The target is not met: the latency and the producers' disks drifted.**
The p50 was 24 ms, the p99 118 ms, the maximum 461 ms, and the worst block gap 1.035 s. 14,827 of 18 million reads were refused, and 1,107 of 8,819 old ones, whose p50 was 1.5 s.

Latencies are the medians of each second's percentile, in ms. Sizes are in MiB, for the role's largest process. The heap is the least of the minute's samples, which bounds the live heap; the rest are the greatest.

| Minute | p50 | p99 | Producer: RSS | heap | goroutines | descriptors | disk | index files | upload lag, s | Gateway: RSS | heap | Broker: RSS | Storage: cores | Machine: load | stolen cores | writes, MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 15.7 | 37.8 | 494 | 121 | 154 | 68 | 888 | 9 | 5 | 561 | 171 | 125 | 0.31 | 79 | 1.72 | 173 |
| 2 | 12.5 | 36.5 | 764 | 150 | 157 | 70 | 1069 | 11 | 5 | 579 | 215 | 127 | 0.30 | 69 | 0.48 | 150 |
| 3 | 17.5 | 47.1 | 1008 | 336 | 182 | 87 | 1087 | 11 | 5 | 589 | 226 | 130 | 1.31 | 73 | 0.82 | 169 |
| 4 | 12.6 | 39.5 | 1016 | 442 | 202 | 92 | 1051 | 11 | 5 | 592 | 251 | 129 | 0.46 | 77 | 0.34 | 169 |
| 5 | 14.0 | 43.6 | 1134 | 458 | 241 | 114 | 1044 | 11 | 5 | 606 | 267 | 134 | 0.83 | 74 | 0.17 | 172 |
| 6 | 22.5 | 67.9 | 1241 | 504 | 1609 | 610 | 1086 | 13 | 8 | 608 | 245 | 123 | 1.29 | 78 | 0.09 | 161 |
| 7 | 28.0 | 85.2 | 1292 | 585 | 1429 | 539 | 1201 | 16 | 7 | 616 | 240 | 127 | 1.85 | 87 | 0.13 | 188 |
| 8 | 27.8 | 89.9 | 1319 | 612 | 1662 | 596 | 1395 | 16 | 8 | 624 | 235 | 128 | 1.82 | 84 | 0.35 | 148 |
| 9 | 23.5 | 66.2 | 1334 | 627 | 1835 | 685 | 1452 | 16 | 11 | 624 | 286 | 124 | 2.03 | 78 | 0.36 | 165 |
| 10 | 13.4 | 49.4 | 1340 | 519 | 3159 | 1083 | 1642 | 16 | 13 | 615 | 266 | 127 | 1.96 | 74 | 0.27 | 150 |
| 11 | 23.6 | 68.5 | 1269 | 518 | 1121 | 420 | 1608 | 14 | 9 | 616 | 264 | 125 | 1.60 | 79 | 0.32 | 168 |
| 12 | 30.6 | 90.2 | 1272 | 612 | 1047 | 391 | 1658 | 16 | 6 | 618 | 235 | 133 | 1.79 | 96 | 0.51 | 225 |
| 13 | 29.2 | 81.6 | 1269 | 505 | 1032 | 392 | 1810 | 18 | 6 | 615 | 236 | 126 | 1.80 | 112 | 0.63 | 240 |
| 14 | 25.1 | 74.1 | 1292 | 528 | 1081 | 426 | 1873 | 18 | 6 | 614 | 232 | 134 | 1.83 | 112 | 0.08 | 241 |
| 15 | 24.1 | 66.9 | 1277 | 556 | 1214 | 466 | 1871 | 16 | 6 | 614 | 249 | 129 | 1.86 | 119 | 0.06 | 245 |
| 16 | 26.9 | 75.1 | 1344 | 564 | 1337 | 501 | 1967 | 16 | 7 | 615 | 242 | 133 | 1.81 | 121 | 0.19 | 254 |
| 17 | 29.1 | 85.6 | 1355 | 607 | 1492 | 536 | 2105 | 17 | 8 | 620 | 239 | 130 | 1.75 | 118 | 0.28 | 245 |
| 18 | 31.2 | 91.5 | 1347 | 594 | 1412 | 531 | 2221 | 16 | 8 | 621 | 267 | 127 | 1.62 | 114 | 0.55 | 198 |
| 19 | 33.4 | 97.9 | 1371 | 677 | 1385 | 517 | 2386 | 18 | 9 | 622 | 244 | 135 | 1.66 | 111 | 0.60 | 136 |
| 20 | 28.8 | 83.5 | 1374 | 626 | 1511 | 540 | 2455 | 16 | 12 | 623 | 256 | 136 | 1.68 | 102 | 0.29 | 181 |
| 21 | 39.7 | 123.8 | 1376 | 674 | 1524 | 544 | 2575 | 16 | 11 | 625 | 264 | 131 | 1.41 | 103 | 1.18 | 155 |
| 22 | 15.9 | 49.8 | 1440 | 611 | 2820 | 979 | 2879 | 16 | 39 | 622 | 240 | 127 | 0.70 | 99 | 0.67 | 165 |
| 23 | 18.3 | 53.3 | 1392 | 638 | 2331 | 800 | 3002 | 16 | 36 | 623 | 254 | 128 | 0.99 | 92 | 1.19 | 191 |
| 24 | 35.1 | 108.5 | 1416 | 611 | 2881 | 1003 | 3187 | 19 | 50 | 626 | 238 | 131 | 1.03 | 92 | 2.06 | 196 |
| 25 | 32.1 | 93.4 | 1352 | 595 | 1661 | 604 | 3273 | 18 | 22 | 626 | 235 | 133 | 1.89 | 105 | 0.17 | 241 |
| 26 | 29.4 | 90.1 | 1388 | 671 | 1553 | 556 | 3451 | 19 | 9 | 626 | 253 | 136 | 2.05 | 110 | 0.16 | 221 |
| 27 | 24.9 | 80.1 | 1426 | 662 | 1739 | 617 | 3483 | 21 | 8 | 625 | 233 | 131 | 2.30 | 98 | 0.03 | 227 |
| 28 | 24.8 | 80.1 | 1455 | 647 | 1862 | 664 | 3694 | 21 | 11 | 625 | 268 | 131 | 2.01 | 109 | 0.03 | 264 |
| 29 | 32.5 | 110.0 | 1473 | 575 | 2359 | 844 | 3753 | 22 | 19 | 624 | 251 | 131 | 1.48 | 110 | 1.72 | 219 |
| 30 | 29.3 | 97.9 | 1462 | 655 | 2862 | 981 | 3945 | 23 | 20 | 628 | 263 | 135 | 1.61 | 122 | 0.12 | 198 |

SeaweedFS had three other, busy vCPUs instead from 517 to 621 s and from 1,276 to 1,427 s, and both sets after that. Gateways had 154 to 596 goroutines and 40 to 115 descriptors, with a step in minute 6. Brokers had 51 to 53 and 29 to 31 throughout.

### The step in minute 6

A gateway's filter of hashes has a quarter of `payment_cache_bytes`, which holds 16.8 million payments, or 335 s. Until then it proves that a hash is unknown. From then on a producer must, with one request for each index file in the storage.
The bench also polls payments that the leader has not seen yet. So SeaweedFS got about 2,500 requests a second (TCP segments over 3 s), each answered from a chunk of megabytes, and could not keep up with the cores that were left.
**Every long-lived chain is past that step,** and no shorter run had reached it.

- **Latency** doubled because the storage took the spare cores. With SeaweedFS elsewhere, the p50 was back at 13 ms in minute 10, and at 16 ms in minute 22. It was 35 ms in minute 24, when the host stole 2 cores.
- **The producers' disks** grew by 120 MiB a minute. In minute 17 the blocks were within the retention, and the growth was index files that waited for their move, whose requests queued behind the lookups.
- **Memory** of gateways and brokers was level. A producer's rose until its caches of blocks and pages were full, and by 11% from minute 8 to 30. Its heap shows no clear trend after minute 7. This run cannot exclude a slow leak.
- **Goroutines and descriptors** follow the requests in progress, of which a producer has at most 64 times the number of index files.

## The same chain as its user

| Check | Result |
| --- | --- |
| Block hash, receipt, verified proof and the sender's listing, for payments of the first minute, whose blocks no producer held | Right for 51 payments on all six nodes, after the two rows below, without the bound and with pages of 100. Receipts took up to 33 ms. One sender's whole history was listed, and matched its nonce. A third pass was ended after 25 s, at its last node. |
| A wiped producer | Ready after 20 s |
| SIGKILL and start of all nodes | Ready within 2 s. All six gave the same balances and nonces of 100,000 wallets as before. |
| The producers' disks | From 3.9 GiB back under 1 GiB, 7 minutes after the load |

**Two earlier passes hung in a listing,** with the bound, pages of 1,000 and a storage that was busy with merges. One made 25 calls in 100 s without an error, which fits the SDK's timeout. The address was not recorded, so the cause above is inferred.
The steps of `experiments/soak/verify` were therefore run one by one.

## Deltas under SIGKILL

`experiments/soak/deltas` has 16 million wallets, and sends 50,000 asset transfers a second for 210 s. Beside that, 600 payers authorize 38,400 holds, of which a quarter each stay, are captured, are released and expire, 30 s or more later.

| SIGKILL of | Deltas that the next start applied |
| --- | --- |
| A producer that writes its second delta | 1 |
| A producer after its second delta, and again once it has loaded the snapshot | 2 |
| A gateway with `store_state` | 2 |
| A producer that writes a snapshot | 3 |
| A producer with a delta that began before its newest snapshot | 1 |
| All nodes, after the load | 3 on each producer, 2 on the gateway |

No delta was refused. The first five starts took 2 to 6 s until ready. All checks of the bench passed, with no miss.
Before and after the last restart, every node gave the same balance, nonce and asset balance for the 400,000 wallets of the load as a gateway that had run throughout.
Each hold, and each balance of the holds' asset, had the amount that follows from the calls. This was one run.

## Sizing

Mean cores and peak RSS of a role's busiest process, with three gateways and reads at a fifth of the rate. The run at 3,000/s lasted 4 minutes, in which no block expired. It shared three vCPUs with other work, so its cores are a lower bound.

| Role | 3,000/s: cores | MiB | 50,000/s: cores | MiB |
| --- | --- | --- | --- | --- |
| Producer | 0.23 | 458 | 1.12 | 1,498 |
| Gateway | 0.11 | 462 | 0.52 | 628 |
| Broker | 0.07 | 125 | 0.13 | 138 |

The storage takes 144 bytes per payment for the blocks, and 65 for each producer's index.

## What remains

- Repeat the run at 200 old reads a second, and the listings with pages of 1,000, with both of those fixes.
- Repeat the run with the storage on a machine of its own, and with idle neighbors.
- A filter for each index file in the storage would answer most unknown hashes without a request. It needs a new format, and 1 to 2 bytes of memory or disk per payment.
  Delaying the search until a payment in flight has arrived would help only this workload, because a wallet polls after its payment was accepted.
- The move and the merge of index files read the storage 1 MiB at a time, one request after another, and have no priority over lookups. At 50 ms a request that is 20 MB/s, and 500,000 payments/s need 32.
- `zanzibar verify --history-url` was not run on this chain.
