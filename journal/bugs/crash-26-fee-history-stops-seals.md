# crash-26: batches of `eth_feeHistory` stop a producer's seals

**Found by** a model testing limits. Two connections with batches of 1,000 calls for 1,024 blocks and 100 percentiles caused a gap of 13 s.

**Cause.** The read pacer bounds what a call does before it first blocks. These calls first waited for a view, then became runnable together, and each spent milliseconds in `json.Marshal`. The sealer waited behind them.

**Fix.** A handler takes a compute slot after its last wait (`Call.AcquireComputeSlot`). There is one per two cores, and a connection has one call in the queue. No call is refused for it. Fee histories, proofs, voids, configuration changes and transactions above 1 KiB take one. Blocks and listings already had bounds. Long ranges of voids now have a queue too, and one core parses large address filters. The rewards are appended as bytes.

**Tests.** `TestFeeHistoryCallsThatWaitedTogetherDoNotRunTogether`, `TestComputeSlotsAreSharedFairlyByConnections`.

**Cost.** Those reads use at most half of the cores. Payments take no slot.
