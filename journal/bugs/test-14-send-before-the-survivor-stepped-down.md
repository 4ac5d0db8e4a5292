# test-14: a test sent its payment before the survivor had stepped down

**Found by** a run on busy cores. `TestBalancers/one_producer_left` got `outcome unknown, send the same bytes again`, without the expected mention of `/provisional`.

**Cause.** The test paused two producers and waited for the mark `stale` on every gateway. That mark can precede the step down of a surviving leader. The logs show that the survivor had sequenced a payment just before it stepped down, so the gateway had forwarded it, and its answer was the documented one.

**Fix.** The test also waits until each gateway refuses a read at the head and names `/provisional`. Its assertions are unchanged.
