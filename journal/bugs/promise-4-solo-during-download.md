# promise-4: a survivor voids what the log is delivering

**Found by** a model testing producers: from 600 KB/s, the survivor went solo in the middle of its download, up to a second before its deadline.

**Cause.** `isCopying` knew only of peers' chains and of final blocks. A tip in the log delayed nothing.

**Fix.** The log's evidence has the greatest tip that a broker has just reported. While the tree lacks it, and entries arrived or the gap appeared in the last 600 ms, the producer opens no solo epoch. At its deadline it seals an empty block as a follower, which the downloaded chain then replaces.

Adding this to `isCopying` was the first idea. That function also holds back proposals and promises, which would have let the log delay an election. A wait without a test of progress would let a tip that no broker can supply keep a survivor from ever going solo.

**Test.** `TestSurvivorWaitsForALogThatIsDelivering`. Its first version passed without the fix: the large payments were in a final block, which replaces a solo chain anyway. They must be in the open block.

**Cost.** A survivor's first block can come at its deadline of 1.35 s instead of at once.
