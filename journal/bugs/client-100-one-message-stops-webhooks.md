# client-100: one large memo stopped a shop's webhooks

**Found by** a model testing webhooks with the default body limit of Express.

**Symptom.** A stranger's memo of 55 kB got 413 for ever, and no later payment was delivered.

**Cause.** Every failure was retried in place. 410 and `Retry-After` were ignored too.

**Fix.** After 413 the message is sent without its long memos. Any message that still fails, for a reason that its content can cause, is stored on disk and retried without limit, while later ones pass. 410 stops the endpoint at its position, and `Retry-After` pauses it.

A status of 500 does not tell such a message from an outage, in which the order should hold. So the oldest deferred message is retried before each later one, until a later one is taken. For a minute after a deferral the next needs only one failure, or an attacker with one payment in each block would still outrun the retries.

**Options that lost.** Dropping the message loses a deposit. Repeating an acknowledged message as a control would credit it twice at a receiver that forgets IDs. A message of an unknown type as a control is acknowledged also while the receiver's database is down.

**Tests.** `internal/tools/export/webhook/deferred_test.go`.

**Cost.** A receiver that answers 500 for over about 12 s makes the exporter store its messages, one file each. Requests at the moment that such an outage ends can be out of order. A receiver that hangs on a message still costs 15 s for each. The state file has version 2.
