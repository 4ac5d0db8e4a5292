# crash-39: a long solo chain stalls a gateway when it becomes final

**Found by** a recovery that wrote 86,400 void blocks, as after a backup of a day ago. By the code, 872b478 does the same after a long solo period.

**Symptom.** The gateways of two producers stayed in one step for over 70 s, until the run ended. With 20,000 blocks, one was still stalled after 22 s.

**Cause.** Every solo block has a void mark, and three costs grew with the chain for each block: `addVoids` walked to the best entry, the cache of marks was sorted and copied, and `Tree.Prune` visited all blocks.

**Fix.** The path is found once for each step, and not at all if the chains agree. A mark that follows the others is appended. A rooted tree prunes only the blocks that it drops.

**Wrong guess.** The first profile showed only the cache and the pruning. Fixing those two changed nothing at 86,400 blocks.

**Test.** `TestLongSoloChainBecomesFinalInLinearWork` fails without the first fix. The other two have no test of their own.

**Result.** One run each, with 11 nodes on 4 cores of a loaded machine: all producers and a gateway preconfirmed 42 s after their start with 86,400 void blocks, and each producer peaked at 2.1 to 2.4 GiB. With 4,000 blocks it took 4 s, before the fix.
