# loss-19: a gateway reported a lost payment as final after "Two producers lost for good"

**Found by** a model testing the operator's tools.

**Symptom.** A gateway that was out of reach during the procedure kept its final blocks. It later installed a snapshot, became ready, and still gave a final receipt from its caches.

**Cause.** Nothing compared a gateway's final block with the producers' chain, and a snapshot replaced only the ledger.

**Fix.** A gateway that hears of a later [generation](crash-11-survivor-behind.md) than that of its final block asks the producers for that block. Unless one confirms it, the gateway drains and starts again in its process, which drops every cache.
It does the same instead of installing a snapshot of a later generation. Clearing each cache was rejected, since one that is forgotten gives a wrong final answer.

The first version left the gateway ready until the restart, because a leader's position counted as applied by its block number. It also restarted without a drain, which left calls unanswered, and could spend seconds in a second `heap.Reserve`.

**Tests.** `TestTwoProducersLostWhileTheSurvivorWasBehind` in `test/operations`; `TestEntryOfALaterGenerationIsNotAppliedByItsBlockNumber` in `internal/gateway/replica`.

**Cost.** Such a gateway closes its connections once. While it hears no producer, it cannot know that its blocks are lost.
