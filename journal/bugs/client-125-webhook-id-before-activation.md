# client-125: before protocol version 3, the webhook ID of a capture does not follow its transfers

**Open. Found by** a model fixing [client-116](client-116-webhook-id-changes-with-upgrade.md).

**Symptom.** A recovery loses a delivered capture, release or `moveFrozenFunds` of a block below version 3, and it executes again. Below version 3 it keeps its ID even with other amounts, as in df36867a, so the receiver drops it. After the activation it gets a new ID even with the same amounts. The endpoint gets `chain.replaced` first in both cases.

**Cause.** The IDs of df36867a name only the signed payment, and the exporter has no record of the transfers that it has delivered.

**Not fixed, because** a digest in those blocks changes the ID of every such payment that is delivered again, which is client-116 and needs no recovery. A digest only in later generations does the same after each recovery. A record of the delivered transfers would cover only what this release delivers, and was not built.

**Test.** `TestIDOfACaptureFollowsItsTransfersBeforeTheActivation`, an expected failure.
