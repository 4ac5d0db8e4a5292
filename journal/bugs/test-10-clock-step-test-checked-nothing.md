# test-10: the test of a clock step checked a block from before the step

**Found by** a model that reviewed the tests that protocol version 2 had changed. It made every producer date blocks by its own clock alone, and `TestWallClockStep` still passed.

**Cause.** The test checked block 2, which is sealed after the step. Since a block's first entry fixes its timestamp, that block is dated before the step.

**Fix.** The test checks every block from 2 on, with the same bound of 1 s, and requires that the leader has dated one after the step. It now fails with that mutation.

The bound for a batch in `blocktime_test.go` had risen from 3 s to 4 s. Every case passes with 3 s, so it is 3 s again.
