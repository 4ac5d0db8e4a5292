# security-25: an entry of a retired key could stop a broker

**Found by** a model that read the code. No release had the bug.

**Symptom.** A broker that has missed a key change holds a relayed entry as unconfirmed, because a faulty gateway may have signed it with the retired key. But the check of the protocol version came first,
so such an entry with version 3 made the broker exit with `unsupported protocol version`, and again after each restart.

**Fix.** An unconfirmed entry of an unsupported version is dropped. A broker that really lacks the chain's version still stops, once a quorum leader's heartbeat has confirmed its keys.

**Test.** `TestUnconfirmedEntryOfAnUnsupportedVersionIsDropped` in `internal/node/shell`.
