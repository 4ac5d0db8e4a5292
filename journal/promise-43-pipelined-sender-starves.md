# promise-43: a pipelined sender starves after an outage or a burst

**Open.** A model saw it on real processes: 30 s after an outage of 10 s, a sender that retried each payment alone still got "payments of this sender time out behind a nonce gap".

That refusal is the fix of [crash-23](crash-23-retries-out-of-phase.md), which needs all of a sender's calls at the leader at one time. The fix of this bug is one queue for each sender, which always admits its lowest nonce.
`TestBacklogDrainsWithABackoffAboveTheTimeout` is expected to fail. It shows that mechanism in the sequencer alone. The reported run was not repeated.

**The [sender queues](sender-queues.md) do not fix it.** The lowest nonce is never refused here: it is absent, because its client is in a backoff. If that exceeds the call's timeout, a fixed share of the nonces is
missing at any time. Only a payment that outlives its call would help, and its call would then have to end with -32002 instead of the nonce gap that the API promises.
