# ops-54: a light gateway without a replica blamed the quorum

**Found by** a model following the manual's steps for a first light gateway. It is fixed.

**Cause.** The readiness check took its verdict from a freshness that includes the replicas and the public port, and its reason from one that does not.
A view with a quorum also counts as provisional, so the reason was "a producer is sealing without a quorum". Without a quorum no replica is fresh, so the light gateway reported no freshness at all, beside a leader's proof of 0.0 s.

**Fix.** One function, `describeOutage`, gives both the verdict and the reason, and the node's report carries it. A light gateway whose replicas follow a solo producer is `provisional`, like them.

**Sibling.** Any gateway gave the same wrong reason if a barrier was late on a fresh view, or the view became fresh between the check and the description.

**Test.** `TestStatusOfALightGatewayNamesWhatIsMissing`.
