# promise-28: a restored chain recorded a cancelled change without its cancellation

**Found by** a model testing the operator's tools. The fix of loss-17 caused it.

**Symptom.** A mistaken fee account for block 60 had been cancelled by a change for block 30. After "All producers lost", a gateway that started at block 25 recorded only the first again, and block 61 paid the mistaken account. It logged no warning.

**Cause.** The gateway checked the notice of the next lost change alone. `zanzibar change submit` made the same mistake with a published list. The warning shared its rate limit with the message of the resubmission.

**Fix.** Both submit a cancelled change only if every change up to its cancellation can follow in time, at 3 blocks each. The warning has its own limit.

**Tests.** `TestLostChangeIsNotRecordedWithoutItsCancellation` in `internal/node`, and `TestSubmitRecordsNoCancelledChangeWithoutItsCancellation` in `test/operations`. Both failed without the fix.

**Cost.** Such changes must be proposed anew from a few blocks earlier. If the cluster stalls between the two records, the operator must still cancel the first again; the gateway warns of that.
