# api-42: a status mixed two views

**Found by** a model testing quorums. **Fixed.**

**Symptom.** `finalTimestamp` was that of a later block than `finalHeight`, so an executed envelope read as not final and past its expiry.

**Cause.** The height came from the record, and the timestamp from the view that the node held after the call had waited for a quorum.

**Fix.** `PaymentRecord` carries both, from one view, or from the history's block if that is newer.

**Test.** `TestStatusHasTheHeightAndTheTimestampOfOneView` failed first. **Cost:** none.
