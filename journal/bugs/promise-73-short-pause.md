# promise-73: a follower that resumed from a pause under 1 s voided preconfirmations that the log held

**Found by** a model testing pauses on real processes. It is also present in df36867a.

**How it showed.** At 200 payments/s, a follower was paused from 0.3 s to 1.1 s after a seal, and the other two producers were killed at 0.9 s.
The follower turned solo in its first step, and sealed the prefix from before the pause 14 ms later. Three attempts voided 334 preconfirmations, and none without the pause.

**Cause.** Only a pause of over an interval starts a wait for the peers. After a shorter one, `isSoloDue` saw an expired takeover time and no responsive peer.
`IsCopyingLog` was false, because the producer had no view of the log from after the pause.

**Test.** `TestSurvivorReadsTheLogAfterAShortPause`, an expected failure.
