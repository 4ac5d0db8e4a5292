# crash-5: a reader that does not read holds a block for each subscription

**Found by** a model stress-testing the API: 120 subscriptions on one WebSocket held 2.8 GB.

**Cause.** A step of catch-up waited for the socket in the middle of a block. So it kept the block, its encoding and the view in memory, outside the cache's bound.

**Fix.** A step first collects a window of events without waiting, drops the block, and then sends them. A connection has one window at a time. It has 128 KiB, or 4 MiB while a node-wide budget lasts.
Small windows alone were rejected: a block that has left the cache would be loaded again for each one.

**Tests.** `TestReadersThatDoNotReadHoldNoBlocks`, `TestCatchUpContinuesAcrossWindows`. On real processes the gateway went from 198 to 212 MiB.

**Cost.** The subscriptions of one connection catch up in turns. A block that leaves the cache while it is being sent is loaded again.
