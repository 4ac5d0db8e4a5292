# ops-49: the status page looked up payments and addresses on light gateways

**Found by** listing the readers of a light gateway's own view, after seed 110000770154. It is fixed.

**Cause.** The API passes reads to a replica, but the status page called the backend directly, and asked the freshest gateways first.
A light gateway showed a payment without the positions that it had lost, and the page took that answer as conclusive.
A lookup of an address asks two nodes, and failed if both were light.

**Fix.** A node's report has `isLight`, and lookups skip such nodes. A light gateway also refuses a lookup, because a node of an earlier release still asks it.

**Test.** `TestLookupsSkipLightGateways`.
