# security-14: copies of parked payments sustain an overload where CPU is short (open)

**Found by** a model testing the fix of security-8. With the whole cluster on two cores, 60,000 payments behind a nonce gap got 65 to 99% of the other payments at that gateway refused.
The producers checked about 6,000 signatures a second, for at most 260 new payments.

**Cause.** The gateway sends payments again although the leader has reported them as parked. Each copy costs a signature check, which prolongs the overload. A build that counted the resends showed four triggers, each with thousands in a second:
a slow route (`resendPayments`), a producer that seems unreachable (`handleLiveAnswer`), the timers in `runTimers`, and the refusal of a shed copy.

**Failed fixes.** Neither is in the code. The runs were on two cores of a busy machine, where the results vary widely.

| Build | Other payments that failed |
| --- | --- |
| Unchanged | 498 of 1,135 |
| No resend after a shed copy while the reports continue | 447 of 740, and 126 of 1,654 |
| That, and no resend of a reported payment for a slow route | 11 of 1,603, and 289 of 1,427 |

**Left to try.** One rule for all triggers: send no copy of a payment with a recent report unless the leader is lost, and bound the rate of resends.

**Test.** `TestOverloadResendsNoPaymentThatIsReportedAsParked`, an expected failure, shows the slow route and the shed copy.
