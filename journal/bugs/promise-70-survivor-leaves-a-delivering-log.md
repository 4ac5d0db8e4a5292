# promise-70: a survivor went solo while the log was delivering committed entries

**Found by** a model that read the simulator's tests: `TestSurvivorWaitsForALogThatIsDelivering` passed only by its seeds.

**Cause.** A producer forgot its gap to the log whenever the brokers' views were over 250 ms old. They wait behind the fetched entries, so that happened just while the log delivered most.
The solo epoch then voided preconfirmations that were about to arrive.

**Fix.** The greatest tip that the log has reported counts until no entry has arrived for 600 ms.

**Tests.** `TestGapToTheLogOutlastsStaleViews` failed without the fix. The simulator's test now has 64 seeds, of which the first four are the old ones. Since fetches are sized by their delay,
all 64 pass with and without this fix. With the older fetches, 63 passed with it: in one, no view took the block of the deadline in time.

**Cost.** A survivor behind a slow log stays a follower for longer, and its deadline blocks may repeat a height meanwhile: see [promise-11](promise-11-greatest-height.md).
