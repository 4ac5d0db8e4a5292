# client-118: after an upgrade of the nodes, anyone could stop a till of df36867a

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** With nothing activated, a stranger's `transferWithMemo` of 0 made the released TypeScript till exit at every start with `proof.version is "0x4"`.

**Cause.** The fix of [api-40](api-40-signature-recorded-as-memo.md) served proofs of version 4 at once, but merchants upgrade their verifiers only before an activation.

**Fix.** A node serves version 4 only once protocol version 3 is active. Until then it serves what df36867a does, and the new verifiers complete that with the transaction.

**Rejected.** A parameter that asks for version 4 would be refused by nodes of df36867a during an upgrade. A proof that discloses nothing would make a released till ignore real payments of an asset.

**Test.** `checkMemos` in `TestChainOfEachReleaseOpensWhole`, and after the activation in `TestRollingUpgradeFromTheBase`.

**Cost.** Until the activation, a verifier of df36867a still shows the wrong memo of api-40, and a stored answer of a node proves that memo only with the transaction.
