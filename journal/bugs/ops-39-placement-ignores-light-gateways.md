# ops-39: the placement took a light gateway for one with a ledger

**Found by** reading. It is fixed, and was never released. Sites and light gateways were built at the same time.

**Symptom.** With every replica at one site, `init` and `zanzibar status` said that preconfirmations continue if that site is lost. The remaining gateways would refuse reads and fail `/readyz`, so a load balancer would use none.

**Fix.** That is an outcome of its own, for sites and for shared hosts.

**Tests.** `TestSiteOfEveryGatewayWithALedgerIsAFailureDomain`, `TestTableSaysWhichFurtherFailuresTheClusterSurvives`.
