# client-116: an upgrade changed the webhook ID of a capture, and had no way back

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** A capture that df36867a had delivered arrived again under another ID, so a receiver credited it twice. That release also refused the new exporter's state file.

**Cause.** The fix of [client-105](client-105-after-a-restore.md) added a digest to the ID in all blocks but the one in progress, and always wrote state version 2.

**Fix.** The ID depends on the chain alone: it has the digest in blocks of protocol version 3 or later, which df36867a refuses. The state has version 2 only while messages are deferred, which that release would lose.

**Tests.** `TestCaptureOfProtocolVersion2KeepsItsReleasedID` and `TestStateHasVersion1WhileNoMessageIsDeferred`.

**Cost.** [client-125](client-125-webhook-id-before-activation.md).
