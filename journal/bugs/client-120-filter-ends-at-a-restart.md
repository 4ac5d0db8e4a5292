# client-120: an ethers listener missed every deposit after a restart of the producers

**Found by** a model testing the fix of [client-94](../bugs.md). df36867a has no filters. **Fixed for restarts; open for a stale gateway.**

**Cause.** The cursors were only in the producers' memory. A rolling restart within one poll interval lost them, and ethers reports `filter not found` to nobody.

**Fix.** Each producer writes its cursors to `filters.slots`, without a sync. A periodic copy was rejected, because a kill would then repeat logs.

**Test.** `TestFiltersOutlastAFloodAndARestart`. It uses the new file, so it cannot run on the old code; the finder's script showed the failure.

**Open.** A stale gateway refuses `eth_newFilter`, because it does not know the first block, and ethers never repeats the call. A balancer tries another gateway. `TestKnownIssueStaleGatewayInstallsNoFilter` is expected to fail. The ID could hold the time of the installation instead of a block.

**Cost.** One write of 64 bytes per changed cursor, and a file of at most 12.8 MB.
