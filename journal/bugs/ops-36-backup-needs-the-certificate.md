# ops-36: a backup failed if the node's certificate was damaged

**Found by** `TestBackupOfAProducerWithoutAQuorumNeedsForce`, after the fix of [security-23](security-23-admin-port.md). No release has it.

**Cause.** Both ends of the admin port compared only keys, but loaded the key together with `node.crt`. A damaged certificate, or one that did not match a new key, thus closed the port just when a backup was needed.

**Fix.** Each end signs a certificate of its own with `node.key`. `curl` can still present `node.crt`.

**Tests.** That test is unchanged. `TestPortNeedsOnlyTheKeyInAnyFormThatLinksAccept` also failed before.
