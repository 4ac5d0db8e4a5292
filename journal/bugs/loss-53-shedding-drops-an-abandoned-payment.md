# loss-53: shedding could drop an abandoned payment

A client sends a payment of 4 KiB or more to a producer's own API during an overload, and the gateway holds it. The producer then finds the same payment in an abandoned batch.
The tracker marked it as accepted, but left it in `stageHeld`: the rule against a second copy of a large payment took every stage up to `stageSent` for "on its way".
After 1 s the gateway shed it. The client got -32005, and the batch counted as resolved, so that producer neither sequenced nor rejected the payment.

Found by reading the code, before any release. The simulator has no overload, so it never holds a payment.

`trackAbandoned` now takes a payment out of the hold. `TestSheddingKeepsAnAbandonedPayment` failed without that.
