# promise-70: a backlog of large payments drains slowly

**Open.** Found by the simulator's congestion seeds, in 1 of the first 60.

**How it shows.** Five producers, slow links, and a load that has only payments of 12 kB. Five seconds after a burst has had the time that its bytes need, a third of the new payments are confirmed within 1.5 s, not 90%. Blocks and finality stay on time, and every payment gets its outcome.

**Cause.** Large payments get half of each window, so little capacity is left above the load. They wait first in, first out, and no gateway refuses the excess early. That is the part of the [flow control](../flow-control.md) that is not built.

**Test.** `TestKnownIssueBacklogOfLargePaymentsDrainsSlowly` is expected to fail.
