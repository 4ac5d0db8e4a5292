# loss-78: a second recovery restored the replaced chain, and lost final blocks below `--accept-loss-after`

**Found by** a model testing the recovery's fixes. A first recovery went on without the storage and forked after block 21. All producers were lost again, and the storage returned with the replaced chain up to block 142. The plan asked for `--accept-loss-after 142`, and lost the final blocks 22 to 24, which the brokers had.

**Cause.** Only snapshots were compared with the entries of a later generation. Any source's final block could be the root, and the accepted loss was compared only with the last kept block.

**Fix.** A final seal is no root if the usable chain of a later generation lacks it. If that generation's entries do not connect and contradict the kept blocks, the accepted loss is bounded by the fork, or by block 0 if the fork is unknown.

**Tests.** `TestFinalBlockOfAReplacedChainIsNoRoot` and `TestAcceptedLossIsBoundedByADisconnectedLaterGeneration`.

**Second fix.** The first one saw no fork if the later generation's remaining entries all lay above the replaced chain's height. Any later generation that does not connect now bounds the accepted loss by block 0. `TestLaterGenerationAboveTheKeptBlocksMayHaveReplacedThem` failed before.

**Cost.** The plan guarantees nothing in that case, even if the earlier recovery in fact kept those blocks.
