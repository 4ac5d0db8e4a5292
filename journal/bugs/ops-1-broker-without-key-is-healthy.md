# ops-1: a broker without its key showed as healthy

**Found by** a model testing key changes. Two such brokers were ready and `current`, and the loss of a third paused preconfirmations.

**Cause.** Readiness and the alert knew only of the recovery.

**Fix.** A broker that could not sign for its newest block is `impaired`: `/readyz` fails with the reason, and `zanzibar_broker_recovering` is 1, so installed alert rules need no change.

**Tests.** `TestBrokerWithoutItsKeySendsNothingUnsignedAndSaysSo`, `TestNodesThatLackAKey`.

**Cost.** None.
