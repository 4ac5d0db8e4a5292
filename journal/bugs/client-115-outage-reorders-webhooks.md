# client-115: webhooks arrived out of order after an outage with status 502

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** After an outage of 25 s, 57 of 101 messages passed earlier blocks, and the oldest arrived 36 s late.

**Cause.** The fix of [client-100](client-100-one-message-stops-webhooks.md) took the success of a later message as evidence that all deferred ones were bad. If the outage ended just before that request, they all waited for the next sweep.

**Fix.** A success is followed by the waiting messages, in order. Only the oldest counts as passed, and only if it fails again then. Two siblings are fixed too: a sweep flushed only after its first success, and a message counted as passed if a later one of its block had been deferred and passed first.

**Rejected.** Passing every message that fails after one success reorders them all if the receiver is up for only a moment.

**Test.** `TestOutageThatEndsWithANewMessageKeepsTheOrderOfTheOthers`.

**Cost.** Up to two more requests after a success while messages wait. A run of N bad messages needs N successes to be passed, and deferred ones behind it wait for those or for the sweep.
