# loss-26: an upgrade from an earlier release lost the acks of the open block

**Found by** a model testing the operator's tools.

**Symptom.** After `upgrade_nodes` from d2651fa or v0.1.0, `zanzibar_getPreconfirmation` gave null for the payments of the last block before the stop. They were final, and had finality proofs.

**Cause.** The program that stops is the old one, which stores acks only when their block is final (loss-15). The function stopped the producers right after the gateways.

**Fix.** It waits three block intervals in between. Producers reach the log only through gateways, so nothing is preconfirmed meanwhile. The tester's run with a pause of 2 s lost none.

**Test.** `TestUpgradeAcrossMessageVersionsKeepsEveryConfirmedPayment` checks the pause, and failed without it. It upgrades from a build of this source, so it cannot show the loss itself.

**Cost.** The gateways are down for three more intervals.
