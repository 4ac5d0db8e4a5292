# client-72: the advice of an older journal paid twice

**Found by** a model testing payouts with a retention and a delayed request.

**Cause.** The advice of [client-70](client-70-advice-of-a-new-journal-pays-twice.md) was to use the nonces that signed payments hold, and then a new journal. An older copy learns those nonces from the newer copy's reserving payment. Once that was pruned, it saw none, and advised a new journal at once. The delayed payments then took the nonces after the new journal's.

**Options.** A cap on the size of a reservation would bound the nonces to use, but stored journals have no cap. No count of nonces is safe, so the fix does not count: a payment cannot execute from an account that does not cover it.

**Fix.** The error asks for the key's balance to be moved to a new key. It speaks of a new journal only once the final balance covers no unpaid payout. The errors for a journal without a tag and for a damaged one had the same hole, and give the same step.

**Test.** `TestOlderCopyAdvisesNoNewJournalWhileAPrunedReservationCanBeExecuted` failed without the fix. Two earlier tests now expect the new step.

**Cost.** A payer who has lost the newest copy retires the key. Money that reaches the old key later can still execute the old payments, which the message says.
