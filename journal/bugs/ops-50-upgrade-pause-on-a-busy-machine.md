# ops-50: a rolling upgrade paused preconfirmations for over 300 ms

**Found by** a full run of CI at 87d9a142, in which five test clusters share the machine.

**Symptom.** `TestRollingUpgradeAndItsRollbackInterruptNoPayment` measured a pause of 338 ms. Every promise held, and every payment was confirmed.

**Cause.** The test measured the machine's disk. All 11 nodes shared it with each other and with other tests, so one stall delayed the fsync of every producer and broker at once. No preconfirmation may be issued without those. The run of CI itself had no probe, so this is inferred from the following.

A probe beside the cluster timed an fsync every 10 ms, on four cores of a busy machine, at 200 payments/s:

| Restarts | Pauses above 110 ms | Longest fsync of the probe |
| --- | --- | --- |
| 200 of gateways | 0 | 60 ms |
| 178 of producers | 0 | 53 ms |
| 66 in three runs of the test | 0 | 64 ms |
| 424 of brokers, while other programs wrote heavily for a part of the run | 64, of which 7 were above 300 ms | 626 ms |

The probe was stalled for at least a third of 62 of those 64 pauses. The other two took 130 and 127 ms.

**Wrong guesses.** That a gateway's restart waits for the log client's breaker of 250 ms: the leader hedges through its second gateway after 10 ms. That the cores were contended: the probe's sleep was never 40 ms late.

**Fix.** The test was wrong, because a deployment gives each node its own disk. Its nodes now keep their data and logs in `/dev/shm`. The limit, the load, the script and the assertions are unchanged. It no longer covers the duration of an fsync during a handover, which `BenchmarkRollingUpgrade` does.

**Test.** With the test's directory on a private file system that froze for 400 ms every 5 s, the earlier test failed with 898 ms, and this one passed with 87 ms.

**Review.** Two models that had not written the change found it less strict, because no fsync counts. `TestRollingRestartOnSlowDisksPausesNoPreconfirmation` therefore restarts every node in the simulator, on disks whose fsync takes 10 ms, and each leader again. It allows 150 ms. The pauses were 85 to 90 ms in four seeds, and 219 to 257 ms without the handover.
