# promise-40: a replaced producer sends the vote of a write in progress

**Found by** the simulator, when the fix of [security-16](security-16-brokers-confirm-a-retired-key.md) shifted the timing of `TestRunningVoterThatWasReplacedRecoversAgain`. b374fda has it too. It was not shown on real processes.

**Symptom.** The process of a replaced machine still runs, and learns of its replacement during a disk write. It then sends one new ack although it no longer votes, which a leader could count toward a commit.

**Cause.** The producer cleared its votes in memory, but a status carries those of the last finished write.

**Fix.** The status of a producer that is no voter carries no promise and no ack.

**Test.** `TestReplacedProducerSendsNoVoteOfAWriteInProgress` in the simulator failed without the fix.

**Cost.** None.
