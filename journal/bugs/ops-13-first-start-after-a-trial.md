# ops-13: after a trial start, `prepare-first-start` succeeded and no block became final

**Found by** a model testing the operator's tools. The fix of loss-23 caused it.

**Symptom.** An operator started a new chain, deleted every `data/`, prepared the three producers and started them without a reboot. All three set the recovery flag, and no documented step led out.

**Cause.** Each producer rightly took its empty disk for older than the trial's vote note. The command did not look at that note.

**Fix.** The command refuses while the machine has a vote note of that producer, names the file, and says to create a new chain. That also guards a lost disk whose peers are out of reach.

**Test.** `TestFirstStartOnEmptyVolumesWithSecretMounts` in `test/operations`, whose last step failed without the fix.

**Cost.** A trial's genesis cannot be used again on the same machines.
