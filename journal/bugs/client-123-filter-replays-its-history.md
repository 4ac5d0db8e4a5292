# client-123: a filter that was installed without a quorum replayed its history after a restart

**Found by** a model testing the fix of client-94. df36867a has no filters. **Fixed.**

**Cause.** Such an ID offers its first block at every poll, which created the cursor again once the producers had lost it.

**Fix and test.** Those of [client-120](client-120-filter-ends-at-a-restart.md): a restart loses no cursor.

**Limit.** It still starts again if a full table drops it after 5 minutes without a poll, or if all producers lose their disks.
