# ops-41: a corrupt object of an expired block delays a replacement

**Found by** `TestProducersShareAFaultyStorage`, seed 130, when that test still ended without further snapshots. **Open.** It loses nothing.

**Symptom.** A replaced producer cannot index an expired block whose object is corrupt, so it is not ready. Its peers still store the block, but upload it again only when they read it back,
which is once two snapshots follow it. The producer whose turn the block was reads it back after 30 s, so this needs a later corruption, or that producer's absence.

**Options.** A second read of every block at its expiry would add three reads to the present four. The better fix is that a replaced producer copies such a block from a peer, and uploads it itself.
`segment` refuses expired blocks today, and the copy needs a bound for a storage that has been full for long.

**Test.** `TestKnownIssueCorruptObjectOfAnExpiredBlockWaitsForTwoSnapshots`.
