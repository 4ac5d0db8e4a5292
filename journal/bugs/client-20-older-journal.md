# client-20: an older copy of the payout journal paid people twice

**Found by:** The journal of the payouts listed it as open. `TestOlderCopyOfTheJournalPaysNobodyTwice` reproduced it.

**Cause.** The copy lacks later replacements and added payouts, so it signed them again.

**Fix.** Before a stored journal signs anything, the run waits until the payer's accepted payments are final, and lists those whose nonces the journal cannot account for. All payments of a journal carry one random tip,
which is not charged. An unknown payment with that tip is adopted by the payout with the same transfer, or stops the run with `ErrJournalOutdated`.

**What failed.** Matching by receiver, amount and memo alone was rejected: April's salary equals March's, and adopting it would report an unpaid debt as paid.

**Test.** That test, and the others in `client/payout_copies_test.go`. `testdata/untagged_journal.json` was written by the SDK of d2651fa.

**Cost.** A run stops with `ErrJournalOutdated` if it must sign and the unknown payments are pruned, or if its journal has no tag and one of them equals a payout. Two copies that run at the same time are [client-30](client-30-concurrent-copies.md).
