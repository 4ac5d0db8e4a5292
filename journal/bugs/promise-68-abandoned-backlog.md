# promise-68: a large abandoned backlog gets its outcomes after more than 30 s

**Open.** Found by a model reading the manual, which admitted over 40 s for 1 GiB.

**Cause.** A solo producer takes up to 1 GiB of provisional payments. If its chain is abandoned, they all pass the links again, which may carry far less in 30 s. On 70 Mbit/s, 214 of 640 payments of 120 KiB had no outcome after 30 s.

**Not tried.** Bounding the solo intake by what drains in 20 s. That needs a rate which a producer without peers cannot measure, and it refuses payments that a surviving chain would have kept.

**Test.** `TestKnownIssueAbandonedBacklogOutlastsItsPromise` is expected to fail.
