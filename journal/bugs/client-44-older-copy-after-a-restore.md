# client-44: after a restore, a journal and its backup both paid a row

**Found by** a model testing the clients across restores. d2651fa has one of its two forms.

**Symptom.** The newer copy held an unsent payment at nonce 2. The chain was restored, and the older copy paid that row at nonce 1. The newer copy then sent its own payment, and both runs returned nil.
In the second form, the restore freed the nonces of payments that the newer copy had replaced.

**Cause.** The journal said that it knew every payment below a nonce, but not on which chain. It noticed a restore only while the final nonce was still lower, and the older copy's payments closed that gap.

**Fix.** The journal stores its first nonce and a final block (`client/payout_restore.go`). Unless the chain has that block, a run lists the key's payments from the first nonce before each round, also if nothing needs a signature.
It refuses to send a payment whose payout another copy has paid, or whose nonce another copy has reserved. A journal of an earlier version names no block, so its first run does the same: see [client-51](client-51-earlier-journal-after-a-restore.md).
The check precedes the report of a lost payout, whose advice is to send it again.

Counting the other copy's payment and cancelling the journal's own was not built: a refusal is safe, and the other copy can continue.

**Tests.** `TestRowThatAnOlderCopyPaidAfterARestoreIsNotPaidAgain`, `TestReplacedPaymentsThatARestoreRevivesAreNotPaidAgain` and `TestPaymentInAnotherCopysReservationIsNotSentAfterARestore` in `client` failed without the fix. Both of the finder's scripts pass.

**Cost.** Version 3 of the payout journal, and one more read for each run. A pruned block proves nothing, so a journal of an earlier version, or one that once went without a run for longer than the retention, gives `ErrJournalOutdated` if it has an unpaid payout, and other payments of the key since its first nonce are pruned.
