# promise-73: a follower that resumed from a pause under 1 s voided preconfirmations that the log held

**Found by** a model testing pauses on real processes. It is also present in df36867a.

**How it showed.** At 200 payments/s, a follower was paused from 0.3 s to 1.1 s after a seal, and the other two producers were killed at 0.9 s.
The follower turned solo in its first step, and sealed the prefix from before the pause 14 ms later. Three attempts voided 334 preconfirmations, and none without the pause.

**Cause.** Only a pause of over an interval starts a wait for the peers. After a shorter one, `isSoloDue` saw an expired takeover time and no responsive peer.
`IsCopyingLog` was false, because the producer had no view of the log from after the pause.

**Fix.** After any pause of over 250 ms, a follower opens no solo epoch until a majority of the brokers have answered a read that it sent after the pause, or for 250 ms (`IsAwaitingLog`).
That answer shows the missing entries, so `IsCopyingLog` takes over. If the seal deadline comes first, the producer seals an empty block as a follower, which the entries replace.

**Rejected without a trial.** Applying `postponeDeadlineForCatchUp` to short pauses. It allows 1.35 s from the end of the pause, so a pause that ends 0.6 s after a seal could make a gap of 1.95 s.

**Test.** `TestSurvivorReadsTheLogAfterAShortPause`, with four lengths of the pause and three delays of the log. Without the fix, the case above fails with a void.
On real processes, three attempts voided 0 of 5,934 preconfirmations with the fix, and 335 of 5,738 with df36867a.

**Cost.** The solo epoch after a pause begins a round trip to the log later, or 250 ms later if the log is down. The seal deadline is unchanged.

**Limits.** A log that takes over 250 ms to answer counts as down. An empty block at the deadline shows its void mark until the entries replace it.
