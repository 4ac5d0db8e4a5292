# client-41: the SDK starved under the read limit of nodes of d2651fa

**Found by** a model testing the SDK's fixes. The fix of [client-37](client-37-view-beside-other-reads.md) caused it.

**Symptom.** With a limit of 20, a payroll had confirmed 5 of 200 rows after 40 s.

**Cause.** Those nodes send no `data.limit`, so their refusal counted as a possible restore, and 32 lookups each repeated a batch of three.

**Fix.** The SDK also knows their message, which can no longer change. With such nodes a call needs its header too, so the queued call waits 1 s for the limit to refill.

**Test.** `TestPayoutsUseALowReadLimitOfAnEarlierRelease` in `client`.

**Cost.** With those nodes a view needs a limit of at least 2, gets half of it (200 rows took 23 s at 20), and can still starve if other traffic from its address uses the limit up.
