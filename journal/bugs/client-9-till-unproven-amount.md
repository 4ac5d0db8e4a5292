# client-9: the till booked an unproven amount

**Found by:** A model testing the clients, with a proxy that changed the value of an event.

**Cause.** The booking printed the event's fields, and needed no proof if the sale was already released. The till never loaded the key changes.

**Fix.** A booking needs a finality proof, uses only its fields, and is recorded once. The till fetches the key changes before each proof, and stores them.

**Test.** `TestTillBooksOnlyWhatAFinalityProofShows`, `TestCommandsAndExamples/till_without_a_proof`. The first fails if the till books the event's value, or books without a finality proof.

**Cost.** Up to two proofs for each sale, and one more call for each proof.
