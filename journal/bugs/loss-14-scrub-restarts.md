# loss-14: the scrub started over at each restart

**Found by** a model auditing the cluster: a corrupt block stayed unfound for 459 s, across restarts.

**Cause.** Each process waited 15 s and then began a new pass. One that lived for less never scrubbed, and one that lived for less than a pass never got past the block files.
The age restarted from zero too, so the alert could not fire.

**Fix.** `archive/scrub.json` holds the check and the file that the pass has reached, and when the last one ended. The pause and the age count across restarts.
The file is written at most once a second. A file at which two processes in a row have stopped is skipped, or one large index file could hold up every later pass. That pass does not reset the age.

**Not changed.** An audit lost a block through a slow backfill, a lost disk and one corrupt copy together. That leaves no good copy, which no scrub repairs. `wait_for_history` and
`ZanzibarBlocksUnderReplicated` cover the first two, and this fix shortens the third.

**Tests.** `TestScrubRunsAlthoughEveryProcessEndsBeforeItsPause` in `internal/storage/archive`, and `TestBackgroundPassResumesAfterRestarts` in its package `scrub`.

**Cost.** One more small file, format version 1. A scrub can now begin right at a start, at its usual pace.
