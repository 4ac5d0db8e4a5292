# security-14: copies of parked payments sustained an overload where CPU was short

**Found by** a model testing the fix of security-8. With the whole cluster on two cores, 60,000 payments behind a nonce gap got 65 to 99% of the other payments at that gateway refused.
The producers checked about 6,000 signatures a second, for at most 260 new payments.

**Cause.** A gateway sent payments again when their route was slow, a producer seemed silent, or a copy was shed. An overload has all those signs, and each copy costs a signature check.
It did so for parked payments too, and without a backoff. Parked payments also counted as a heavy load, which moved all others to the workers of low priority.

**Fix.** One function, `resendSuspected`, decides for all those signs. A payment with a report of the last 2 s gets no copy. The others get one at once unless the gateway is refusing an overload, and further ones after 1 s and then every 2 s.
The leader reports a parked payment after 100 ms, and names itself, so that a takeover resends exactly what the lost leader held. Parked payments do not count as load.

**Failed fixes.** Exempting parked payments from one or two of the signs left 1 to 60% failing. Exempting them from all left 10 to 37%: a build that counted the resends showed 7,000 a second of payments that were still in the signature queues.

**Measured** with the script of security-8, on two cores of a machine with a load average near 100, in four pairs of simultaneous runs. Of the other payments in the 15 s after the upload, 33, 66, 82 and 99% failed before, and 1, 8, 8 and 26% after.
In further runs with counts by the second, the old build still refused everything in second 15 (two runs). The new one had served its backlog after 3 to 7 s, and refused under 1 in 25 from then on (four runs).
So the script's limit of 5% is still missed on two cores: its upload of 10,000 payments/s is a real overload there.

**Tests.** `TestOverloadResendsNoPaymentThatIsReportedAsParked`, `TestCopiesOfAPaymentThatMayBeLostBackOff`, `TestOverloadDelaysTheFirstCopyOfAFailedRoute`, `TestParkedPaymentIsSentAgainOnlyWhenItsLeaderIsLost`,
`TestParkedPaymentsAreNoHeavyLoad`, `TestParkedPaymentIsReportedSoonAfterEachCopyAndThenPeriodically`.
`TestParkedPaymentIsSentAgainOnlyWhenItsLeaderIsLost` fails if the gateway ignores the leader in a report, or resends by the next hop. The last fails without the early report, that of a copy, or the periodic one.

**Cost.** A route that dies during an overload delays its payments by 500 ms, and a second dead route by 1 s. A report takes 55 bytes a payment instead of 33. `Refusals` has two new fields.
