# promise-71: a backlog of large payments drains slowly

**Open.** Found by the simulator's congestion seeds, in 1 of the first 60.

**How it shows.** Links of 70 Mbit/s, and a load that has only payments of 12 kB and takes half of the leader's link. Five seconds after a burst has had the time that its bytes need on an idle link, almost no new payment is confirmed within 1.5 s. That held in eight of eight runs at 50 and 60%, with three and five producers. No other check failed.

**Cause.** Large payments get half of each window, which carried about half of the link's rate here, so little is left above the load. They wait first in, first out, and no gateway refuses the excess early. That is the part of the [flow control](../flow-control.md) that is not built.

**Tried.** Alternating the two relays while the log's window is in use gained nothing. Whole windows while no small payment arrives carried a fifth more, and still failed. Neither is kept.

**Test.** `TestKnownIssueBacklogOfLargePaymentsDrainsSlowly` is expected to fail. Until then the random seeds give a burst only a load of small payments.
