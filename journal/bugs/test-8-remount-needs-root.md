# test-8: `scripts/test` failed for a user other than root

**Found by** running the README's commands on a fresh clone as such a user. Only `TestBrokerStartsOnAnEmptyAndFullDisk` failed.

**Cause.** It grew its tmpfs with `mount -o remount`, which repeats the mount's `uid` and `gid`. Those name a user outside the test's namespace, and only root has the same number inside. No other test remounts.

**Fix.** The test makes the system call with the size alone. Its assertions are unchanged.

**Test.** That one, which now passes for both users. CI runs as root, so it would not show a repeat. **Cost:** none.
