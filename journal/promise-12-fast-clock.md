# promise-12: one fast clock dates all later blocks

**Found by** a model reading public bug reports, with a patched copy of the program.

**Cause.** A seal had the leader's clock, raised to its parent's timestamp. Timestamps must not decrease, so one date in the future stayed.

**Fix.** Statuses carry each producer's wall clock, and a producer advances the last reading of a silent peer on its own monotonic clock. A seal has the median of three. Of two it has the earlier, unless that is over 60 s before the last block, which shows it to be the wrong one.

**Test.** `TestOneWrongWallClockDatesNoBlock`, with a clock 40 days ahead and one 40 days behind.

**Cost.** One more field in a status.

**What remains.** A producer that starts alone has only its own clock, and cannot tell a fast one from a long outage. If its solo blocks become final, their dates stay. So do the dates of a chain that is already in the future.

`TestFastClockOfAProducerThatStartsAloneDatesNoLaterBlock` reproduces the first case, and is expected to fail. The producer's inputs are the same as after an outage of 40 days, so no rule that uses only them dates both runs correctly:

- Limiting a lone producer to its parent's timestamp plus its uptime backdates its blocks after every real outage. Their payments then enter the statements of days that are closed.
- Abandoning future-dated solo blocks when a peer returns makes finality depend on clocks, and breaks the promise that solo blocks become final unchanged.
- The gateways' or brokers' clocks would help while they are in reach. That needs a new signed field, and was not built.
