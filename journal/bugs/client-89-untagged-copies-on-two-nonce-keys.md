# client-89: two copies of the oldest payout journals could pay twice

**Found by** a model that read the conversion of released journals. **Fixed.** It was in no release.

**Symptom.** A journal without a tag has two copies, and an earlier SDK has replaced the first payment in only one. One copy closes, and stops before its envelope executes. The other closes and pays. The first resumes, and pays again.

**Cause.** Such a journal derives its nonce key from the first hash of the payout with the lowest nonce, and a replacement changes which payout that is. A copy looked for equal transfers on other keys only until it was closed.

**Options.** One key for all such journals would stop the second journal of a payer for good. A search before every envelope still lets two concurrent copies pass, and fails once the blocks are pruned.

**Fix.** The transfers that close such a journal have its nonce key as their memo. A copy that finds the key of another of its hashes fails with `ErrJournalOutdated`. Closing takes the account's next nonce, so concurrent copies see each other.
That left one case, which a second tester reproduced as a double payment: the first copy has replaced every payout of the second, and takes its key from a payout that the second lacks.
No transaction of the second copy has then executed, so such a journal now stops at any closing memo of another key. That also stops an unrelated journal without a tag that has paid nothing, which is safe.

**Test.** `TestCopiesWithoutATagNeverPayOnTwoNonceKeys` and `TestCopiesWithoutATagOrACommonSeedNeverPayOnTwoNonceKeys`, which both paid twice first.
