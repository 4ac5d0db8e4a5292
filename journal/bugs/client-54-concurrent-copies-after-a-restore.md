# client-54: after a restore, two copies that ran at once paid one row twice

**Found by** a model testing the fix of [client-44](client-44-older-copy-after-a-restore.md), which left this race: 4 of 92 payers.

**Cause.** A restore lost the payment that had reserved the nonces of the newer copy's batch. The older copy paid that row again, without a reservation. The newer copy counted that payment, and sent the rest of its batch while the older one signed the same rows in another order.

**Fix.** A copy whose lost payouts another copy has paid sends none of its stored payments. It fails with `ErrJournalOutdated` until their nonces are used.

Sending one payment in each round would also be safe, but would take one block for each row.

**Test.** `TestPaymentsWhoseReservationARestoreLostAreNotSent` in `client` failed without the fix. The finder's script passes.

**Cost.** The operator continues with the other copy.
