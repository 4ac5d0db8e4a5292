# promise-5: a solo block contradicts a preconfirmation before its mark

**Found by** a model testing producers. A leader that was cut off had an uncommitted payment at index 0, the other two preconfirmed another there, and its mark started at 1.

**Cause.** The mark started at the solo open, as if everything before that were committed.

**Fix.** A solo seal's mark starts no later than the first payment that is not known to be committed. The audit cannot recompute that index, so such a header has version 2 of the extra data, and the audit accepts any earlier mark under that version.

The same mistake has a second form. A leader that is cut off just before its seal is due seals under its quorum epoch, with no mark at all, and every normal seal has an uncommitted last batch. No header can cover that. So `zanzibar_getVoids` reports a provisional mark for such a block once a solo block follows it. If both other disks were then lost for good, that block became final without a mark.

The leader cannot know at its seal that it is cut off, but its successor knows that it may be. A leader steps down at most 250 ms, plus a transit, after a takeover that its silence caused. So a successor whose open block is
due within 300 ms and a round trip seals it at once, and issues no certificate for it. All preconfirmations of that block are then the old leader's, and its seal honors them. That rests on the rate of the clocks, as the cadence does.

Opening the solo epoch at the committed entry was rejected: it would abandon batches that the producer holds and that may be preconfirmed.

**Tests.** `TestVoidMarkCoversUncommittedEntries`, `TestSoloChainVoidsTheUncommittedSealBeneathIt`, `TestVoidMarkMayStartEarlyButNotLate`, and `TestSealOfALeaderThatIsCutOffHonorsOrVoids`, in which cuts from 240 to 30 ms before the seal failed. Every simulated run now compares each solo seal, not only the final chain, with the preconfirmations (test-3).

**Cost.** The format change. An older `zanzibar verify` refuses to audit a chain in which such a block became final. About three in ten takeovers shorten a block by up to 300 ms, and its last payments are answered as final, without a preconfirmation.

Rejected: a mark in every seal with an uncommitted batch would mark nearly all blocks, and a seal that waits for the commit breaks the cadence. A mark for the parent in the next solo header would change
the marks of a block after it is final, and every reader takes a mark to be about its own block.

The first version covered only takeovers on schedule. A trial check of every unmarked seal against the preconfirmations then failed 2 of 1,000 seeds, both for a handover whose last seal was lost
(`TestSealThatAHandoverLosesHonorsEveryPreconfirmation`). A leader that [repeats heights](promise-27-burst-makes-gateways-stale.md) also seals many blocks before it notices a cut, so a successor that
must repeat them preconfirms nothing up to the first new height (`TestSealsOfALeaderThatIsCutOffInABurstHonorOrVoid`). The trial check is not among the simulator's invariants, because the rule rests on timing.

**Not covered.** Two lost disks can also take whole blocks that the survivor never heard of, with their preconfirmations. That is what `--accept-data-loss` gives up.

**A leader that falls silent before it is cut off.** On real processes, in 1 of 93 trials, a leader that was paused for 222 ms and cut off meanwhile sealed a block without a mark that lacked 10 preconfirmed payments.
The 250 ms above assumed that both directions fail at once. But the leader's timeout ran from the arrival of the last status, and statuses go on arriving: from its socket after a pause, or from a peer that has just stopped hearing it.
A pause usually hides this, because the leader then counts as unfit and hands over. It needs two unfit followers too, which is why 300 simulated pauses had not repeated it. A one-way cut needs only a raised timeout.

Before a quorum seal, the leader now also tests when a peer last reported a newly received status of its own, without the time that the report was queued. If that is over its timeout plus 100 ms ago, it steps down, and
seals after an election or solo. `TestSealOfALeaderThatFellSilentHonorsOrVoids` failed for both faults. The cost is an election if a stall of over 250 ms ends just as a seal is due. The other uses of the ack's time are unchanged,
since a busy leader would otherwise stop being live after each long step. A suspension that also stops the monotonic clock is [not covered](promise-11-greatest-height.md#test-4-suspensions).

The first case was run again on real processes, 150 times at b374fda and 110 times at 475a6ab. In 148 of those trials the block had preconfirmations, and in all 260 the seal of the paused leader had a void mark.
At the earlier rate of 1 in 93, that would happen by chance about once in 17.
