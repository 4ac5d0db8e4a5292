# crash-38: every producer crashed on the blocks that a plan had written

**Found by** a model testing `zanzibar recover`, on real processes with a chain of 872b478. It was never released.

**Symptom.** The chain is recovered from a backup that precedes both the activation of protocol version 2 and a change of the block gas limit. All producers panic at each start with
`setting blockGasLimit needs protocol version 2`.

**Cause.** The plan recorded all lost changes in its first block, and checked only their notice, not the ledger's whole rule, `Schedule.CheckRecord`.

**Fix.** Each change goes into the first block that `CheckRecord` permits, and the plan's empty blocks reach that far. If that block is beyond their limit of 131,072,
the plan leaves that change and the later ones to `change submit`, and says so. A list that no chain could record is refused.

**Test.** `TestRestoredChangeWaitsForItsProtocolVersion` audits the written chain from the genesis.
