# crash-41: an abandoned envelope that a client had sent again stopped its producer

A client sends an envelope of 8 KiB or more to a producer's own API, and it waits behind other large payments. The producer then finds it in an abandoned batch, and replaces the client's form by the batch's record.
A record with effects has no receiver and no keyed nonce, but those were the payment's keys in the dependency index. When the payment was sequenced, its removal from the index panicked.

Found by reading the code, before any release. `trackAbandoned` now removes the payment from the index before it replaces the content. No other code replaces the content of a tracked payment.
`TestAbandonedRecordReplacesABufferedEnvelope` panicked without the fix.
