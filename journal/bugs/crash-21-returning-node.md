# crash-21: a node that returned after "Two producers lost for good" stopped the chain

**Found by** a model testing the operator's tools.

**Symptom.** A paused broker or gateway resumed after the procedure. Finality stopped, and every send got "the producer lacks a final block".

**Cause.** It passed on a signed heartbeat of the lost chain, and final positions were ordered by block number alone.

**Fix.** `KnownPositions` ignores a report from an earlier [generation](crash-11-survivor-behind.md). Ordering by epoch alone would not do, because the lost chain can have reached higher epochs than the new one.

**Tests.** `TestLaterGenerationReplacesKnownPositions` in `internal/protocol/chain`; `TestTwoProducersLostWhileTheSurvivorWasBehind` in `test/operations`.

**Cost.** None.
