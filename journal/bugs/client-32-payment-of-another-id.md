# client-32: an older journal reported an unpaid payout as paid

**Found by** a model testing the SDK's fixes. The fix of [client-20](client-20-older-journal.md) caused it.

**Symptom.** A journal and its list were restored to before February's rent. March's rent, of the same amount, was then reported as paid with February's payment.

**Cause.** The tag in the tip named the journal, but not the payout, so any equal transfer was adopted.

**Fix.** The low 24 bits of the fee cap are a digest of the tag and the payout's ID, and a payment is adopted only if they match. One that matches no payout stops the run with `ErrJournalOutdated`.
Those bits were random, so that a replacement differed from a rejected payment. The tip's upper bits now count the replacements instead.

**Rejected.** A longer digest would raise the fee cap, which is the payer's bound on the fee. With the nonce in the digest, matching equal transfers would take quadratic time.

**Test.** `TestOlderCopyTakesNoEqualTransferOfAnotherID`. `TestOlderCopyFindsRowsWhoseCounterHasChanged` guards the rows of a CSV file, whose IDs may change.

**Cost.** An older copy needs the newer copy's IDs. Two IDs of equal transfers share a digest with a probability of 2^-24, as two journals share a tag.
