# api-36: a phone that resumed briefly never got a checkpoint

**Found by** a review of the idle subscribers by a model that had not written them.

**Cause.** Only a subscription from the tail began with a heartbeat. One that resumed with `heartbeatMilliseconds` of 15,000 got its first after up to 14.8 s.
A phone that is open for less time, and has no payments, kept its old cursor. Each visit scanned the chain from there, and with a retention the cursor expired although the phone had been up to date.
The SDKs also saw no sign that the connection worked: they count a closed connection without an event as a failure, or as a refusal of the token.

**Fix.** Such a subscriber gets a heartbeat with a checkpoint when it first joins the feed. `TestResumedIdleSubscriberGetsACheckpointAtOnce` timed out before.

**What the same review did not find.** `TestIdleSubscribersThatShareAFeed` passed 3,000 seeds of forks, voids, skipped views and overflowing queues, with no lost or repeated event.
