# client-45: after a restore, an added row took the nonce of a lost payment

**Found by** a model testing the fix of [client-43](client-43-untagged-journal-spends-lost-nonces.md). d2651fa has it too.

**Symptom.** In a journal without a tag, new rows took the nonces of another program's lost payments, which could then never be sent again. Nobody was paid twice.

**Cause.** client-43 guarded only the round that has nothing to send. Signing fills gaps too, and a cancellation went on past the end of a reservation.

**Fix.** Such a journal signs nothing into a gap below its own payments, unless the nonce is reserved or was that of its own rejected payment. It cancels only reserved nonces.

**Test.** `TestAddedRowOfAJournalWithoutATagTakesNoLostNonce` in `client` failed without the fix. The finder's script passes.

**Cost.** As for client-43, the error comes after 10 blocks.
