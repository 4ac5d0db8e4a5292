# api-6: newHeads is out of order, or skips headers

**Found by** a model checking a record against the promises: 6, 8, 7, 8, 9 at a producer's `/provisional`, and 357 headers skipped after a long gap.

**Cause.** A producer publishes only its newest block. After two quick seals the subscription saw the second, and sent it before the view brought the first. The backlog limit dropped headers silently.

**Fix.** An own header goes out early only if the subscriber has its parent, or if it is the first. Otherwise the view brings both. Above 256 missed headers the connection closes and names the range.

**Tests.** `TestOwnSealFollowsItsParent`, `TestOwnSealsReachANewSubscriberWhileTheViewStandsStill`, `TestNewHeadsClosesInsteadOfSkippingHeaders`.

**Cost.** In that case a header waits for the producer's own view.
