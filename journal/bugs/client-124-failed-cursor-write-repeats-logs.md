# client-124: a cut of one gateway made listeners get deposits twice

**Found by** a model testing the fix of client-94. df36867a has no filters. **Partly fixed.**

**Cause.** A poll answered with its logs although the write of its cursor had failed, so the next one read the old cursor.

**Fix.** The poll is refused with -32005. Since client-121 a cursor that only some producers have is unconfirmed, so that loses nothing. A poll also skips the blocks that are confirmed, whichever cursor it reads.

**Test.** `TestPollWhoseCursorIsNotStoredDeliversItsLogsOnce`. `TestFilterLosesNoLogToAFailure` had required the answer after a failed write; that step is gone.

**Open.** The finder's script still showed two of 160 listeners with repeated deposits in eight cuts, as many as before. The likely cause is a cut between the answer and its confirmation, which `TestKnownIssueLostConfirmationRepeatsLogs` shows. The producers cannot tell that from an answer that was lost.
viem was exact on df36867a, where it kept the position itself. The filters stay, because client-94 repeated ethers' deposits without any fault. Left to try: answer viem's `eth_newFilter` with an error, on which it falls back, if its calls can be told from ethers'.
