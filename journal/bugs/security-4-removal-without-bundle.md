# security-4: a removal revoked nothing if the bundle had been moved

**Found by** a model testing a company's work with key changes. `remove-gateway` exited 0, and the gateway kept its links.

**Cause.** The revocation read the key from the bundle's certificate, and `RemoveNode` ignored a missing file.

**Fix.** A removal revokes the node's name, which is never used again, so it needs no file and covers every earlier key. Failing instead would have left an operator
who lost the bundle with no way to revoke it. The command also takes a node that was removed without that revocation.
A related lead was real too: while `node.key` was unreadable, a new `ca.crt` was ignored. Revocations now apply whatever the node's own files are.

**Tests.** `TestRemovalRevokesAGatewayWhoseBundleWasMoved`, `TestRevocationOfANameAppliesWhileTheOwnKeyIsUnreadable`.

**Cost.** `ca.crt` has a new PEM block, `REVOKED NODE`, which earlier releases ignore.
