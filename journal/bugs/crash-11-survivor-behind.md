# crash-11: "Two producers lost for good" never ended if the survivor was far behind

**Found by** a model testing backups, restores and upgrades.

**Symptom.** After the procedure nothing became final, until all nodes restarted with empty brokers.

**Cause.** The survivor had heard of a final block that had left the brokers' window. No producer opens an epoch while it lacks a known final block, and nothing told the cluster that the operator had given that block up.

**Fix.** `clear-recovery-mark` raises the promised epoch to a new generation. Raising a promise is always safe, and every later epoch, vote and heartbeat carries it, so no message changed.
A candidate of a new generation stops waiting for a final block of an earlier one after two intervals without a quorum entry, provided that it holds the best tip of its quorum.
A producer forgets the earlier positions with its first promise or vote in the generation, so a lost block that turns up later cannot become final beside the new chain.

The generation follows the clock because the survivor may never have seen the epochs of the lost disks. [loss-19](loss-19-gateway-keeps-lost-chain.md) and [crash-21](crash-21-returning-node.md) use the same mechanism.

**Tests.** `TestTwoProducersLostWhileTheSurvivorWasBehind` in `test/operations`. The simulator now skips a committed position without a hash, which names only a generation.

**Cost.** Epochs are large numbers after the procedure.
