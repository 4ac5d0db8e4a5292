# loss-49: a survivor's solo entries evicted the blocks that a recovery needs

**Found by** a model reviewing the recovery from two lost producers, in the simulator.

**Symptom.** Two producers are lost while the third is behind. The final blocks that it lacks are only on the brokers. It starts by itself and seals solo, and after one
window of solo traffic the brokers have pruned those blocks. An abandoned solo chain with greater heights could likewise evict the newest quorum blocks.

**Cause.** A broker had one budget, and pruned its lowest blocks whatever they held.

**Options.**

| Option | Why not |
| --- | --- |
| A second entry store as a ring for solo entries | A quorum can build on a solo chain, which then belongs to the final chain, so it must be copied to the first store anyway. It costs a second writer, a second lazy load and four more segments. A ring also keeps the newest solo blocks, which connect to nothing. |
| Refuse solo entries beyond a budget | Gateways and a yielding producer follow a solo chain through the log, and would lose it. |
| Keep solo entries only in memory | The leader gets no ack even for a solo epoch of a second, and resends its open block. |
| Let the store ignore solo entries when it trims | It would delete adopted ones early, which the broker acks without another write. |

**Fix** (`broker/solo.go`). One store, and three classes of entries:

1. Quorum entries and their ancestors count toward `retention_bytes`. A quorum entry adopts its solo ancestors, also those that a repair supplies later.
2. Other solo entries are stored and acked up to half of that, and up to 256 blocks past the broker's tip. The store deletes only its oldest segments,
   so an abandoned entry of a great height would otherwise hold all later segments until the chain passed it.
3. The rest stay in memory, up to another half, and get no ack: an ack means a disk. They are written if a quorum entry adopts them.

A second path to the same loss showed while writing this. Each append of an entry that the broker already held caused an empty record, which counted toward the retention,
so a gateway could evict the window by replays. Only the first ack of a process now needs a write.

A third was the restart itself. It counts a page for each stored entry, although one write may have held many, and so trimmed a part of the window. The disk is now trimmed only once
a quorum leader is heard, or half of the retention has been written (`TestRestartTrimsNothingUntilAQuorumLeaderIsHeard`).

The producer's own store needed no change. It trims only below its archive, and a solo chain finalizes nothing.

**Tests.** `broker/solo_test.go`, of which four tests fail with one budget. `TestSurvivorThatStartsAfterAPowerLossDoesNothingIrreversible` runs the survivor beside 0 to 5 brokers and 0 to 3 gateways,
and once for 20 minutes. `TestRecoveryKeepsTheFinalBlocksAfterALongSoloChain` checks the plan, and is a case of `TestMutations`.
Its first version passed the mutation with every block kept, because the survivor had copied the blocks to its own disk before the eviction. It now drops the survivor's fetches.

On real processes, one run each on four busy cores: 1,000 payments/s with 4,000-byte memos, two producers killed after 25 s, and all brokers restarted 35 s later. The disk of one broker, with the default retention:

| Version | Quorum entries at the kill | 73 s later | Solo entries then | Directory | Resident memory |
| --- | --- | --- | --- | --- | --- |
| 872b478 | 67 MB, blocks 10 to 26 | None, already after 35 s | 70 MB | 145 MiB | 157 MiB |
| Fixed | 64 MB, blocks 11 to 26 | The same blocks | 31 MB | 161 MiB | 253 MiB |

**Cost.** A broker's memory can reach twice `retention_bytes`, and its disk grows by up to half. A solo leader beyond the budget gets no acks, and resends as with the log down.
If the brokers restart during a solo chain that is longer than the stored part, and a quorum then adopts it, their disks have a gap there until the window has passed it.

## A certificate that a recovery could not honor

**Found by** the model checker of the recovery's design, in seven steps.

A batch of epoch 1 is on one producer's disk and on a majority of the brokers. Epoch 2 opens without it and dies. Epoch 4 builds on the batch and commits it, and its author then turned the old acks into a certificate.
Those brokers may hold the open of epoch 2, which outranks the batch, and nothing of epoch 4. A recovery that selects the greatest entry would drop the preconfirmed payment.

**Fix** (`logclient/certifier.go`). An ack counts only for an entry that its author has committed in the entry's own epoch, and only while that is the author's newest such epoch.
Comparing with the epoch of the newest committed entry would be simpler, but would drop the late acks of the last batch before each handover.
In the new epoch, the acks of the open certify the earlier batches of its block.

**Tests.** `TestAckOfAnEntryThatOnlyALaterEpochCommitsIsNotCertified` and `TestAcksOfTwoEpochsFormNoCertificate` failed before.
