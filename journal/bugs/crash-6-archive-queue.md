# crash-6: a stalled archive filled a follower's memory

**Found by** a model stressing the API and the log.

**Symptom.** A follower with a full archive volume grew by every block that the other two made final.

**Cause.** Only a leader looked at the archive's lag.

**Fix.** The archive is full at 128 MiB of queued blocks if its writer has finished none for 5 s, and at 2 GiB in any case. The sealer then takes no entries and reports a slow disk, which the rotation already handles.
The embedded gateway stops its fetches and downloads too, because it would otherwise run ahead of the sealer.

One plain budget was rejected. A small one stops two healthy producers whenever a solo chain of up to 1 GiB becomes final, and a large one is the bug.

**Tests.** `TestFollowerWithAFullArchiveTakesNoEntries` and `TestFullArchivesDelayNoSeal` in the simulator; `TestQueueIsFullOnlyWhileItsWriterStalls` in `internal/storage/archive`.

**Cost.** Two stalled archives, or one and a producer that is down, stop finality until there is space: after about two minutes at 3,000 payments/s, by estimate. Seals go on.
