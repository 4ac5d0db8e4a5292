# promise-38: on very long links, reads and void marks are refused

**Found by** the models that fixed and tested [promise-35](promise-35-distant-producers-leave-gateways-stale.md) and [promise-37](promise-37-slow-link-hides-voids.md). It is open. No answer is wrong, and blocks stay on time.

| Distance, each way | Symptom | Runs |
| --- | --- | --- |
| Producers 200 ms apart | 20% of the reads at `latest` got -32005 | 3 |
| Producers 260 ms apart | All of them did | 2 |
| A gateway 550 or 600 ms from a solo producer | Its sealed height stands still, and `zanzibar_getVoids` gives -32005 | 2, and the simulator |
| A restarted producer 1 s from all others | It did not follow the chain, so its abandoned payments waited | 1, not traced |

**Cause.** A barrier takes a round trip between the producers, and a read waits 500 ms. An answer counts for one interval after its probe, so a slower one is taken for none.

**Not tried.** Both bounds could follow the measured round trip. They also decide how soon a frozen source is left, and they scale with the block interval, so a chain on such links can choose a longer one.

**Tests.** Two in the simulator are expected to fail. `TestKnownIssueDistantProducersLeaveNoFreshViewForARead` shows the second row, and requires a fresh view at 100 ms.
`TestKnownIssueGatewayAWholeIntervalAwayDoesNotFollowASoloProducer` shows the third.
