# client-96: the receipt of a pruned envelope had a hash that never executed

**Found by** a model testing sponsored envelopes with a retention.

**Symptom.** `ResolveEnvelope` returned a final receipt with the hash of its own temporary sponsor.

**Cause.** A node matches a resent envelope in the pruned index by its intent, and the client took that for a match of the hash that it had sent.

**Fix.** Such a receipt gets the sent hash only if the status of that hash matches the index too. Otherwise its `Hash` is zero: the payment is made, and no node knows under which hash.

**Test.** `TestReceiptOfAPrunedEnvelopeHasOnlyAHashThatExecuted`.

**Cost.** One more read for a pruned envelope.
