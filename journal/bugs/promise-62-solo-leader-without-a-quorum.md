# promise-62: with five producers, one cut link stopped finality

**Found by** a model testing quorums. With two producers down and the link between two of the others cut, nothing became final, although the third reached both.

**Cause.** That producer deferred to a solo leader as the better candidate, because it was a responsive voter. With three producers, a responsive voter has a quorum. With five it need not,
and no status said so.

**Fix.** A status has the field `LacksQuorum`. Nobody defers to such a producer, waits for it in the takeover order, or [hands over to it](promise-63-handover-without-a-quorum.md).
It also drops its proposal after a takeover timeout, because its promisers would refuse other candidates. An earlier release ignores the field, and never sets it.

**Tests.** `TestQuorumFormsBesideASoloLeaderThatReachesNone` failed without the fix. So did 8 of the 28 graphs in the short form of `TestFinalityInEveryGraphInWhichAProducerReachesAQuorum`,
whose full form has all 1,024. One in eight random seeds of five producers ends with two random graphs, with one-way links too, and requires steady finality in the second.

**A second cause,** which those checks found in 1 of the 1,024 graphs and in seed 4021000404. Two candidates without a link shared their voters, got one promise each, and outbid each other every 175 ms for good.
A candidate that is outbid by a rival out of its reach now waits 250 ms and two round trips, in which the voters turn to that rival. If the rival has just failed, that delays the election as long.
`TestCandidatesWithoutALinkDoNotOutbidEachOtherForEver` is that graph.

**Limit.** A producer that has restarted is no voter until two peers have answered, so one that reaches only a single peer completes no quorum. That rule protects final blocks.

**Cost.** Three bytes in the status of a producer without a quorum.
