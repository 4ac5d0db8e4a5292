# client-124: a cut of one gateway made listeners get deposits twice

**Found by** a model testing the fix of client-94. df36867a has no filters. **Fixed.**

**Cause.** A poll answered with its logs although the write of its cursor had failed, so the next one read the old cursor.

**Fix.** The poll is refused with -32005. Since client-121 a cursor that only some producers have is unconfirmed, so that loses nothing. A poll also skips the blocks that are confirmed, whichever cursor it reads.

**Test.** `TestPollWhoseCursorIsNotStoredDeliversItsLogsOnce`. `TestFilterLosesNoLogToAFailure` had required the answer after a failed write; that step is gone.
