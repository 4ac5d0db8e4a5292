# crash-47: an overload lowers the goodput and delays admitted calls

**Open.** The targets are 90% of the capacity, 150 ms for an admitted call and 50 ms for a refusal.

**What a user sees.** The figures of processes are from [Overload under jitter](../overload-under-jitter.md), which also has the known causes and the options that failed.

- Senders that spread their nonces over the gateways get 76 to 84% of the capacity on 32 cores, and 55 to 75% on 4. The model has dips to 63% for up to 3 s.
- The p99 of admitted calls is 1.3 to 3.4 s, and that of refusals 0.3 to 1.0 s.
- Near the capacity, a stall can start an overload that lasts as long as the load. Separate machines showed that before the allowance for jitter, and were not tried since.
  With it, on one machine, a stall of 1.2 s at 81% of the capacity causes refusals for 4 to 5 s. No test reproduces the lasting case.

**Workaround.** Keep the load well below the capacity, send each sender's payments to one gateway, and obey `retryAfterMilliseconds`.

**Tests.** 5acc887b loosened two assertions of `internal/gateway/goodput_test.go` after they had failed. They are back unchanged, as expected failures, beside the weaker ones that pass.

| Test | Assertion | The model gives | The weaker assertion |
| --- | --- | --- | --- |
| `TestKnownIssueGoodputDipsUnderJitter` | 90% in seconds 5 to 10 | 81.6% | The mean of 16 s |
| `TestKnownIssueOverloadDelaysAdmittedCalls` | At most 1% of the calls take over 150 ms, from second 2 | 6.2% at 2 times the capacity, 17.8% at 4 times | 2%, from second 3, only at 2 times |
