# client-34: an older copy of a journal without a tag still paid twice

**Found by** a model testing the SDK's fixes. The fix of [client-20](client-20-older-journal.md) was incomplete.

**Symptom.** A journal of d2651fa was restored to before row 2. One run paid row 3, and the next paid row 2 again.

**Cause.** A run compared only the payments after the journal's newest. Without a tag, the first run could not tell that row 2's payment was a copy's, and the second no longer looked at it.

**Fix.** For such a journal, a run compares all payments from its first nonce on. If replacements take that nonce out of the records, the file keeps it as `firstNonce`.

**Rejected.** A tag derived from the first record differs between copies that have replaced it, and misses what d2651fa signed.

**Tests.** `TestOlderCopyWithoutATagIsRefusedAfterItHasPaidAnotherRow` and `TestOlderCopyWithoutATagIsRefusedAfterItHasReplacedAllPayments`.

**Cost.** Such a journal signs nothing more once a payment of another program after its first nonce is pruned, or equals the payout. It still resumes what it has signed.
A file with `firstNonce` has version 2, which d2651fa refuses.
