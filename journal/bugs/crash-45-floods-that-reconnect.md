# crash-45: a flood that reconnects escapes the limit on wasted calls

**Open.** It is what the fix of [crash-32](crash-32-large-messages-and-refused-payments.md) leaves. Its effect on other clients' latency was not measured.

**Cause.** A session pays for its wasted calls after their outcomes. One that closes first, or has at most 32 of them, never pays. Each HTTP request is a session.

**Options, none built.** A debt by address would pause the honest clients behind the same NAT or untrusted balancer. A small window for sessions without a useful call, while the shared limit is exhausted, would bound WebSockets, but not one HTTP batch.

**Test.** `TestKnownIssueFloodThatReconnectsIsNotRateLimited` is expected to fail.
