# ops-62: after the removal of the last light gateway, the deployment functions refused

**Found by** a model testing the fix of loss-60, which caused it.

**Cause.** The removal changes what the topology gives for the replicas, and leaves their `cluster_listen`. `init sync` took that for an edit without an effect.

**Fix.** That of [security-48](security-48-topology-edit-misses-bundles.md): the synced topology adopts the removal.

**Test.** `TestRemovalOfTheLastLightGatewayIsNoPendingEdit`.
