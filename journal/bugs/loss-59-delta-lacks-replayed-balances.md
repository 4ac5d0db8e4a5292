# loss-59: a delta lacked the asset balances that a replay had changed

**Found by** `TestDeltasOfEveryNodeRebuildTheFinalState`, in 296 of 300 seeds, minutes after the change. It was never released.

**Symptom.** A node starts, replays blocks, saves a delta and starts again. An asset balance that only the replay had changed then had its old value, and nothing noticed.

**Cause.** A faster update of asset balances skipped `journalAccount` during a replay, which was right before deltas existed. That call now also notes the position by which a delta finds a change.
The checks of a delta covered no record, and no account that it lacks whole.

**Fix.** The call is made. Each delta also ends with a checksum of all accounts and records, which its scan reads anyway. A start verifies it after the last delta, and otherwise replays the blocks.
So a forgotten position costs time, and no wrong balance.

**Tests.** The one above, `TestChecksumDetectsAChangeThatADeltaLacks` and `TestWrongStateChecksumCostsOnlyAReplay`.

`TestDeltasAreExactWhileTheWriterChangesAndReverts` failed once meanwhile, by its own fault: after 256 steps, which a slow reader allows, its notice rejected the zero hash that its payments have.
