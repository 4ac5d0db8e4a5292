# security-48: `read_access = "private"` in the topology left gateways public, and `init sync` exited 0

**Found by** a model testing the fix of loss-60.

**Cause.** The comparison skipped a node that the synced topology lacked: one added while an edit was pending, or by df36867a. In a directory of df36867a it took the current topology for synced, except that it put an absent `history_url` back, which could send a rehearsal's uploads to the production storage.

**Fix.** The synced topology adopts each gateway and verifier that its bundle shows to be added or removed. An addition first copies the pending shared fields to all bundles. Each shared field is recorded by itself, because `set-access` during another pending edit had the same effect. Without a synced version, nothing shows which edit is the later, so a contradiction is refused until the operator resolves it or gives `--keep-bundles`. A producer inside such a directory refuses to start with a retention and without the topology's URL.

**Tests.** `TestSetAccessIsRecordedWhileAnotherEditIsPending`, `TestAddedGatewayGetsTheLaterEdits`, `TestBundlesOfAnEarlierReleaseThatContradictTheTopologyAreRefused`.

**Limit.** A `file://` URL is copied with a reminder of the unit's `ReadWritePaths`. Without that the storage is an outage, which alerts and deletes nothing.
