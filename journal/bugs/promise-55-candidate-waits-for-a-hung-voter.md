# promise-55: a candidate waited 2 s for a voter whose disk hung

**Found by** a sweep of the simulator that pauses the leader for 130 to 300 ms, and hangs a disk or crashes a producer during the election. Of 150 runs, four with a hung disk paused preconfirmations for 0.7 to 2.2 s. No promise broke.

**Cause.** A candidate counts promises that are not on disk yet, so that its own write overlaps theirs ([the writes of a takeover](../takeover-writes.md)). With those of a quorum it leaves the old epoch, and refuses other proposals for up to 2 s.
If its only voter's write never ended, the two healthy producers formed no quorum for that long: the old leader proposed a greater epoch, and each waited for the other.

**Fix.** A promise that is not on disk stops counting once that disk counts as failed, after 250 ms. `TestCandidateDoesNotWaitForAVoterWhoseDiskHangs` timed out before, and now pauses for 378 ms.
In 400 runs of the sweep, 12 pause for 0.6 to 0.83 s, all with writes of 30 to 60 ms.

**What the sweep did not find.** A candidate sends no vote for its own epoch, and opens it only after its own promise and those of its voters are on disk, which two assertions check. No crash in between broke a check.
