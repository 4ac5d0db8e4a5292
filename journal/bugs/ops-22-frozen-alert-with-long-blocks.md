# ops-22: ZanzibarGatewayFrozen went pending on a healthy gateway

**Found by** a model testing operations, as a lead, and confirmed on real processes.

**Symptom.** With blocks of 10 s, the brokers' progress age on an idle gateway was 1 s or more in 29 of 150 scrapes, and at most 1.28 s.

**Cause.** The probe period scales with the interval, and is then 1 s. The alert's threshold was a fixed 1 s.

**Fix.** The threshold is one block interval. The two other fixed thresholds on ages hold at 10 s: event loops reached 0.35 s of 1 s, and the brokers' heartbeats 0.62 s of 5 s.

**Test.** The alert's case in `deploy/alerts_test.yml`, which failed without the fix.

**Cost.** With blocks of 10 s, the alert fires 9 s later.
