# promise-74: the backlog of a slowdown of the links outlasts it by over 5 s

**Found by** congestion seeds beyond the 24 that CI runs. **Open.**

**Symptom.** The producers' links of 70 Mbit/s, 40 to 50% loaded, run at a quarter of their rate for 2 s. In 3 of 120 seeds (10000000000085, 94 and 95), only 47 to 88% of the payments that were sent 5 s later were confirmed within 1.5 s. After 15 s all three had recovered, so it is no collapse.
On an earlier build, seed 10000000000011 confirmed 6 of 108 after a burst of large payments. It passes now, but no change was aimed at it, so that case may only have moved to other seeds.

**Cause.** Not established. The leader still sequences the backlog then, while it drops and selects log gateways. Gateways do not admit by bytes yet, so nothing refuses the excess.

**Test.** `TestKnownIssueBacklogOutlastsASlowdownOfTheLinks` is expected to fail.
