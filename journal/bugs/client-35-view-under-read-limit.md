# client-35: a final view starved under a low read limit

**Found by** a model testing the SDK's fixes. The fix of [client-1](client-1-payouts-frozen-gateway.md) caused it.

**Symptom.** With `max_client_reads_per_second = 20`, a payroll had confirmed 8 of 200 rows after 60 s.

**Cause.** An answer counts only with the header of its batch, and a node admits calls one by one. Of 32 concurrent batches, each got one call admitted, and was discarded.

**Fix.** Calls of a view that meet the limit wait 1 s for it to refill, and share one batch that starts with the headers. That is in `FinalView`, so `statement` and `verify` have it too.
[client-37](client-37-view-beside-other-reads.md) has replaced that, with its cost and its figures. The SDK now knows the limit by the error's `data.limit`, not by its message.

**Rejected.** A shared backoff alone would still spend two or three calls on each answer.

**Test.** `TestPayoutsUseALowReadLimitForTheirLookups`.

**Cost.** A refused call is repeated after 1 s instead of 10 ms. A view needs a limit of at least 3 reads a second.

**Measured** on a devnet with 200 rows: 14.0 s at a limit of 20, and 7.2 s at 50. The finder measured 9.6 s and 4.6 s for the SDK of d2651fa, which checks no header.
