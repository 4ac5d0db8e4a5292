# promise-43: a pipelined sender starves after an outage or a burst

**Fixed.** A model saw it on real processes: 30 s after an outage of 10 s, a sender that retried each payment alone still got "payments of this sender time out behind a nonce gap".

That refusal was the fix of [crash-23](crash-23-retries-out-of-phase.md), which needs all of a sender's calls at the leader at one time.

**Wrong guess:** that admitting the lowest nonce first would fix it. That nonce is never refused here: it is absent, because its client is in a backoff. If that exceeds the call's timeout, a fixed share of the nonces is missing at any time.

**Fix.** Where the leader refused the whole queue, it now retains it until 10 s after the sender's last advance, and passes the rest of that time to the next leader. The calls get no refusal, and so end with -32002.
A gap that does not narrow still gives error 6. The backlog executes within one timeout and one backoff. It cannot be sooner, because the missing payments are with the client.

**Tests.** `TestBacklogDrainsWithABackoffAboveTheTimeout` was an expected failure at 30 s, and now demands 7 s. `TestOnlyTheClientPaymentsOfAnAdvancingQueueOutliveTheirCalls` replaces the test of the eviction.
In the scenario `pipelined-sender`, with a backoff of up to 4 s, the hot sender's backlog was confirmed 3.0 s after the first preconfirmation (one run, at 200/s). At 3,000/s with `--wait 1s --resend-backoff 1500ms`, every payment was accepted (one run).

**Cost.** A sender with a permanent gap behind a narrowing one learns of it up to 10 s later.
