# test-16: the checker took the bound of promise 5 from the genesis

**Found by** a review of `max_round_trip` by a model that had not written it.

**Cause.** A configuration change can raise or lower the bound, and the history held only the genesis. After a raise the checker could fail a correct run. After a fall it allowed up to 650 ms too much.

**Fix.** The bench reads the chain's changes before and after the load, and the checker applies the bound of each preconfirmation's block. If neither read finds a quorum, the bench says so, and the bound is that of the genesis.
`TestDoctoredHistoryFailsExactlyTheExpectedCheck` has a case for each direction.
