# ops-64: the first `init sync` ignored an emptied `trusted_proxies` or `allowed_origins`

**Found by** a model testing the fix of security-48. **Fixed.**

**Cause.** The comparison took an empty list for an absent field.

**Fix.** An empty list in the topology that a bundle contradicts is refused.

**Test.** `TestEmptyListInTheTopologyOfAnEarlierReleaseIsNotIgnored` failed before.

**Limit.** In a directory of df36867a, nothing tells a deleted line from a value that the operator has set in the bundles, so those keep it.
