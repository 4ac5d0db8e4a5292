# promise-38: on very long links, reads and void marks are refused

**Found by** the models that fixed and tested [promise-35](promise-35-distant-producers-leave-gateways-stale.md) and [promise-37](promise-37-slow-link-hides-voids.md). It is fixed up to the stated `max_round_trip`, and open beyond it. No answer is wrong, and blocks stay on time.

| Distance, each way | Symptom | Runs |
| --- | --- | --- |
| Producers 200 ms apart | 20% of the reads at `latest` got -32005 | 3 |
| Producers 260 ms apart | All of them did | 2 |
| A gateway 550 or 600 ms from a solo producer | Its sealed height stands still, and `zanzibar_getVoids` gives -32005 | 2, and the simulator |
| A restarted producer 1 s from all others | It did not follow the chain, so its abandoned payments waited | 1, not traced |

**Cause.** A barrier takes a round trip between the producers, and a read waits 500 ms. An answer counts for one interval after its probe, so a slower one is taken for none.

## The setting

The bounds do not follow the measured round trip, because a slowly rising delay would extend its own bound. They are 3 times a chain setting, and at least the earlier 250 ms. A factor of 2.5 lapsed for up to 50 ms in each handover.
It is at most 0.3 intervals, so the rows above need a longer interval. Brokers know only the key changes, so their dating of heartbeats keeps 250 ms, which errs toward "old".

The bound alone was not enough. Simulator, one seed, three sites 75 ms apart each way, 24 s. The first row is from an earlier model's run, and the rows count slightly different calls.

| Change | Default bound | With 150 ms |
| --- | --- | --- |
| Before | 96% preconfirmed, p99 415 ms | |
| The breaker, the reads and the handover, with a mistake in the last | 97.9%, 409 ms | 98.9%, 384 ms |
| That mistake fixed, and the cutoff (12 seeds of 12 s) | 98.0 to 99.2%, 366 to 390 ms | 99.4 to 100%, 343 to 377 ms |
| The primary, and a factor of 3 (12 seeds) | 98.1 to 99.3%, 360 to 395 ms | 99.6 to 100%, 344 to 395 ms |
| The ack filter (12 seeds) | 98.4 to 99.3%, 333 to 359 ms | 100%, 308 to 324 ms |

- **The writer's breaker timed one entry at a time**, so its progress was up to two round trips old: 300 ms. It now dates the oldest unacknowledged entry.
- **A gateway 150 ms from the brokers could not be selected.** The next read followed the answer, and so came too late to renew the proof. Reads now overlap, but only while the other producers are distant too. The first version did so for any slow log, which adds load to starved brokers. See [the pauses on saturated cores](../takeover-writes.md#saturated-cores).
- **A distant primary gateway stayed primary**, because an ack was late only against its own round trip. With one gateway in each site, that left 94%. A follower now also takes its nearest gateway as the primary of its next turn.
- **The gateways' ack filter kept only each broker's newest ack.** That of a near broker is a round trip ahead of the commit, and a certificate cannot use it. So the first batches of each turn took a round trip more. The filter now keeps up to 128.
- **A handover cost a fifth trip.** For 150 ms of every 4 s, the third site's payments went to the old leader and then to the new one. That is 1.25% of all, at over 2.5 round trips, so the target needed the leader to announce its handover.
  The mistake: the time was counted from the answer to a probe, and a barrier probe is held for a round trip.
- **The last 5 ms of each block became final before their certificate**, which takes one more write. A distant leader now leaves the last 8 ms to the next block.
- **From 100 ms each way, followers showed a seal as provisional before they knew it to be final**, which hid its preconfirmations: 96%. That delay now follows the setting, up to 340 ms, which promise 1 bounds. Above a round trip of 200 ms, some payments are therefore answered as final.

The first version also used the longer bound for a gateway's switch to a solo leader. With 300 ms, no view then showed a solo block for 900 ms, which broke promise 1 in one of 1,000 seeds. That timeout stays at 250 ms (`TestMaxRoundTripDoesNotDelayTheSwitchToASoloLeader`).

With the default bound, a gateway's proof lapses for about 150 ms in each handover. The old leader's answers could bridge that, but that changes what promise 5 rests on, for 1% of answers that are final at the same latency. It was not built.

With two sites 5 ms apart and a third at 130 ms, the near gateways have a p99 of 35 ms without any setting, because the distant producer [loses its turns](promise-42-slow-producer-keeps-its-turns.md).

**Tests.** Two in the simulator are expected to fail. `TestKnownIssueDistantProducersLeaveNoFreshViewForARead` shows the second row, and requires a fresh view at 100 ms.
`TestKnownIssueGatewayAWholeIntervalAwayDoesNotFollowASoloProducer` shows the third.
