# client-90: every call for a delegated payment was marked as a repeat

**Found by** seed 110170876810. It is fixed.

**Cause.** A gateway held a client's payment for lack of a quorum, and a producer that was cut from its peers delegated the same bytes to it. The gateway took a delegated origin only when it began to track a payment.
The client's call then timed out as not taken. When a leader returned, the gateway sent the payment for the producer's call, but with its own origin. The payment executed once, and every successful call was marked as a repeat.

A gateway with a ledger did the same. The check sees it only on a light one, whose hand-off turns the failed call into a successful one.

**Fix.** The origin is chosen when the first copy is sent, from the oldest call that still waits.

**Tests.** `TestFirstCopyHasTheOriginOfTheOldestRemainingCall`, and the seed in `TestSeedsThatOnceFailed`.
