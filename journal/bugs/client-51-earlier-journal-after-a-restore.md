# client-51: after a restore, a journal of version 1 or 2 and its backup still both paid a row

**Found by** a model testing the fix of [client-44](client-44-older-copy-after-a-restore.md), which was incomplete.

**Cause.** Such a journal keeps only the hashes of replaced payments, so its first nonce was taken from the replacements. The first fix looked up those hashes, and missed a new payment that the older copy signed below the replacement.

**Fix.** If such a journal has replaced a payment, its first nonce is 0. That made the lookup of the hashes unnecessary.

**Test.** `TestJournalOfAnEarlierVersionFindsANewPaymentBelowItsReplacement` in `client` failed without the fix. The finder's script passes.

**Cost.** No client can tell whether the chain was restored since such a journal's last run. So if it has an unpaid payout, it reads all payments of the key. It gives `ErrJournalOutdated` if some are pruned, or if it has no tag and any of them equals that payout, as last month's salary does.
