# loss-4: a backup held the index of blocks that it lacked

**Found by** a model testing backups.

**Symptom.** With a retention, after "All producers lost", new final payments had no receipt and were missing from listings, for good.

**Cause.** A backup copied the snapshot, the block files, the index and the certificates one after the other, while the chain grew. An index file that was written
meanwhile covered heights after the last block. The restored chain has other blocks there, and `Index.Add` skips a height that is covered.

**Fix.** The snapshot's block is the end of every part. `VisitFiles` of the blocks, both indexes and the certificates leaves out everything after it, also inside a file.
A restore does the same to the extracted files, for the backups of earlier releases. It keeps their blocks after the snapshot up to the first unreadable one, and prints that height.
It used to print the snapshot's, which was too low. Blocks after a corrupt one are deleted too, or the restored chain would have kept them at its own heights.

**Refused.** Pausing the retention during a backup would have spared the truncation of index files, but a stalled destination would then fill the producer's disk.

**Tests.** `TestBackupOfAGrowingChainEndsAtItsSnapshot` and `TestRestoreTruncatesABackupOfAnEarlierRelease` in `internal/storage/archive`.

**Cost.** An index file that spans the snapshot's block is read twice, because tar needs its size first. In a truncated file of the pruned index, an address whose last
payment was cut off counts as having a pruned payment, so its listing needs a `fromBlock`. The format is unchanged.
