# ops-11: brokers dropped every append and reported themselves healthy

**Found by** a model testing the fixes. With one of two gateways down and the links between the brokers cut, no payment was preconfirmed. Every broker answered `/readyz` with `ok`, and no quorum alert could fire.

**Cause.** The fix of security-2 drops appends before the state machine while the broker's keys are unconfirmed, and admits probes. The machine heard a gateway, and had no peer's tip to compare with.

**Fix.** Unconfirmed keys are an impairment: the broker is not ready, names the reason, and sets `zanzibar_broker_recovering`. A broker now logs each change of its impairment.

**Test.** `TestBrokerWithUnconfirmedKeysIsImpaired`. In the first case, all three brokers are now unready with that reason.

**Cost.** None. Those brokers still preconfirm nothing (13 of 13 payments) until the links or a second gateway return. That is the cost of security-2: one gateway alone could vouch for a retired key.
