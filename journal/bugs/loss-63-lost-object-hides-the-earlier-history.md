# loss-63: after a recovery, one lost object made all earlier history unavailable

**Found by** a model testing the object storage.

**How it showed.** All producers were lost, and the storage lacked one empty block. No producer became ready, and every payment before that block gave -32005.

**Cause.** A block of an earlier generation counted only if hash links led from it to the current one. A hole ended the links, and that error also ended the indexing of everything before it.

**Fix.** The final blocks of one generation form one chain, and an epoch starts from all that earlier epochs made final. So a final block is an ancestor of any later block of its generation that is known to be on this chain, and has a later epoch, or the same one while neither is solo (`isAncestorIfFinal`). At a hole, the producer looks for such a block on its disk, or follows the links from the next intact object. A block that nothing vouches for is left out alone, and the indexing goes on before it.

**Wrong guess.** "The same generation and a lower number" is not enough. A recovery may keep a solo chain that branched off before a block which was final on the lost producers, and the new producers then sign that solo chain too.

**Tests.** `TestLostObjectHidesNoEarlierBlockAfterARecovery`, `TestLostObjectVouchesForNoBlockOfAReplacedChain`.

**Limit.** If the hole includes the last block before a recovery, nothing in the blocks tells the kept part of that generation from a replaced one. A peer's confirmation or a signed index file then has to. With neither, that generation stays unavailable, and the producer becomes ready.
