# client-53: with a retention and one producer down, `RunPayouts` waited for ever

**Found by** a model testing the fix of [client-44](client-44-older-copy-after-a-restore.md), which caused it.

**Cause.** The run read the header of its journal's block, and expected -32001 if that is pruned. With a producer out of reach, a node cannot tell, and gives -32005, which the run repeated.

**Fix.** The read gets twice `AttemptTimeout`, so that it can leave one silent gateway. Any failure counts as a possible restore, which is safe. A run that has nothing to pay and could not check the block keeps it in the journal.

**Test.** `TestUnavailableAccountedBlockStopsNoRun` in `client` failed without the fix. The finder's script passes.

**Cost.** Such a run starts 8 s later by default. If it has an unpaid payout and needs pruned payments of the key, it still waits until the producer returns.
