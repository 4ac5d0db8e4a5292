# api-48: a voided expiry of a hold can stay `void` for ever

**Found by** a model testing voids. **Open.**

**Symptom.** The expiry of a hold is preconfirmed and voided, and the hold ends otherwise, as by a release in the solo block. The expiry's hash then reads `void` on every node, for good. The money is right: the release has refunded it once.

**Cause.** `selectUnspent` in gateway/abandoned.go drops every abandoned expiry, because the leader normally writes it again.

**Why it is open.** The fix is a rejection notice, and no attempt was made in this round. The ordinary resubmission does not fit:

- An expiry has no signature, and df36867a's leader refuses it as invalid.
- The leader's `invalid hold` also covers an expiry that is final in the history, so it needs a lookup first.
- It also covers a hold whose authorization is still waiting for its own resubmission. That hold's expiry has the same hash, so a notice would reject a payment that the chain must later write.

**Test.** `TestAbandonedExpiryOfAnEndedHoldGetsAnOutcome`, an expected failure.
