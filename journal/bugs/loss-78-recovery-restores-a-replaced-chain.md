# loss-78: a second recovery restored the replaced chain, and lost final blocks below `--accept-loss-after`

**Found by** a model testing the recovery's fixes. A first recovery went on without the storage and forked after block 21. All producers were lost again, and the storage returned with the replaced chain up to block 142. The plan asked for `--accept-loss-after 142`, and lost the final blocks 22 to 24, which the brokers had.

**Cause.** Only snapshots were compared with the entries of a later generation. Any source's final block could be the root, and the accepted loss was compared only with the last kept block.

**Test.** `TestFinalBlockOfAReplacedChainIsNoRoot`.
