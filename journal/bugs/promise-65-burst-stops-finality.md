# promise-65: a burst of large payments stopped finality on slow links

**Fixed.** Found by a model testing limited links: 64 payments of 120 KiB among 3,000/s stopped finality for 16 to 40 s on 100 Mbit/s, with no fault.

**Cause.** Each gateway sent up to 2 MiB at once, the leader sequenced at a constant 24 MiB/s, and a handover forwarded the rest at that rate. Statuses waited behind all of it, and the elections started the loops of promise-60.

**Fix.** [Flow control](../flow-control.md): every one of those rates is now a window that follows the measured delivery rate. The same mistake was in the batches of small payments and in solo entries.

**Test.** `TestLargeBurstOnLimitedLinksDelaysNoSmallPayment` and `TestGoodputReturnsOnLimitedLinks` fail on df36867a with the simulator's new links. On real processes the worst finality gap is now 1.04 s.

**Cost.** A burst takes as long as the log's relay needs for five copies: about 4.5 s here.
