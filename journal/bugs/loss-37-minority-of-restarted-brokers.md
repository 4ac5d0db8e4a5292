# loss-37: the survivor reads nothing from a minority of restarted brokers

**Found by** a model testing "Two producers lost for good". 1775a69 does the same. The case that it found is fixed, and a narrower one is open.

**Symptom.** A producer is down for 3 s, and then all nodes are killed. That producer, the gateways and two of five brokers return. It seals a fork below the final blocks on those brokers' disks, and the procedure makes the fork final.
The restarted gateways show no greater final height, so the operator gets no sign. A survivor that started 5 s before a majority of the brokers kept 0 of 20 final payments too.

**Cause.** A restarted broker stays in recovery, and answered no read, until it had heard a majority. No heartbeat survived the restart, so nothing said that its entries are final, and a survivor that has sealed alone keeps its own chain.

**Fix.**

1. After 500 ms in recovery, a broker answers reads with `LogView.Recovering`. A producer fetches its tip, but counts the view neither as progress nor as a confirmation of keys.
   The broker's TLS signature on the fetched entries, from [security-16](security-16-brokers-confirm-a-retired-key.md), spares them the quarantine.
2. Each write of a broker repeats the newest heartbeat whose committed and final entries it holds (`broker/finality.go`). After a restart it offers that one as `LogView.Stored`, until a live one has the same positions.
3. A producer without a leader checks both signatures of that heartbeat, and takes only its positions. Those hold at any age, as for a broker that was paused, and a later generation overrides them.

**Still open.** A heartbeat calls a block final only after the write of its seal. If no write follows before the power fails, the brokers hold that block without the heartbeat.
A survivor that lacks only that block, and seals before it reads the brokers, keeps its own. One that lacks an earlier block too leaves its fork, and takes them all.

**Failed fixes.**

| Attempt | Result |
| --- | --- |
| Only answer reads during the recovery, with no signed fetch | 0 of 11 payments kept. By the code, the entries stayed in the survivor's quarantine. |
| One more write for each final block | It narrows the open case to one fsync, but an append can wait behind that write, so it changes the acks of a healthy log. In the simulator, the shifted timing made `TestLateStatusesDoNotPostponeTheDeadline` meet [promise-11](promise-11-greatest-height.md) at another seed. It was not kept. |

**Tests.** `TestSurvivorReadsAMinorityOfRestartedBrokers` and `TestSurvivorThatStartsBeforeTheBrokersTakesTheirFinalBlocks` in the simulator, `finality_test.go` of the broker, `stored_heartbeat_test.go` of `linkauth`,
and `TestViewsOfRecoveringBrokersSupplyEntriesButNoEvidence`. `TestSurvivorThatStartsBeforeTheBrokersTakesTheOnlyBlockThatItLacks` is expected to fail.

On real processes, one run each, the survivor kept 23 of 23 final payments: with the finder's script, when it started 5 s before two brokers, and with one broker and revoked TLS keys once both replacements ran.

**Cost.** Messages have version 17, and a broker's state version 2. Each record of a broker grows by the heartbeat, which takes 0.8 to 2 KB with five brokers. Where that needs one more page, the disk's share of the retention holds fewer records. There is no further write.

## Closed by the offline recovery

The running survivor decides nothing any more: `zanzibar recover` reads the disks and the gateways offline. It needs no proof that a block is final, so the stored heartbeat and the views of recovering brokers are deleted.
`TestRecoveryKeepsTheBlocksOnTheDisksOfBrokers` replaces the simulator's tests, the expected failure included.
On real processes, `TestRecoverKeepsWhatOnlyTheBrokersHold` checks the result of [the command](../recovery-command.md).
