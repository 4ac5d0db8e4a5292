# promise-63: the leader kept handing over to a producer that reached no quorum

**Found by** a model testing quorums. With five producers and priorities, 334 epochs began in 30 s, and up to 77% of the sends were refused.

**Cause.** A successor had to be live, caught up and following, which one link to the leader achieves. It then got no quorum of promises, the others took over, and the new leader handed over again.

**Fix.** A producer whose status has [`LacksQuorum`](promise-62-solo-leader-without-a-quorum.md) is no successor.

**Test.** `TestLeaderDoesNotHandOverToAProducerThatReachesNoQuorum` had 58 epochs in 6 blocks without the fix. The tests of all graphs bound the number of epochs too.

**Cost.** None. A link that fails within a takeover timeout before a handover still costs one takeover.
