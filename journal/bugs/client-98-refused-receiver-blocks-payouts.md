# client-98: one frozen receiver blocked a payroll for good

**Found by** a model testing the payroll after the guide for a lost phone.

**Symptom.** The rows after a frozen or reserved receiver were never paid, and that row could be neither changed nor removed. The run printed "paid 0 of 4" with one row paid.

**Cause.** All payouts are signed with consecutive nonces, and nothing could spend the nonce of a refused one. The refusal also returned before the used nonces were read.

**Fix.** A run estimates the unsigned payouts, in groups that it bisects, and leaves the refused ones unsigned with `ErrPayoutRefused`. That alone would miss a freeze after the signature, and the journals that are already stuck. So a refused payment is also replaced by a cancellation at its nonce. Once that is final, the journal forgets its payouts. A refused group is halved each time, so this ends without estimates too. A journal of an earlier release spends the nonce likewise.

**The hard part** was an older copy of the journal after pruning, which takes a used nonce for a paid payout. The first cancellation therefore waits for a marker on a second nonce key, which is state and is never pruned. A copy that sees the marker and cannot read the block fails with `ErrJournalOutdated`.

**client-113,** which a model testing payrolls with a void confirmed from a lead: only one rejected payout was signed again in each round, so 28 of 200 rows were paid in 30 s. All are now signed together.

**Tests.** `client/payout_refusal_test.go`.

**Cost.** One estimate for each 256 payouts. A cancellation costs a fee and a few blocks, and the first also a second fee and nonce key. A journal with one has format version 5.
