# loss-45: a survivor that is behind a key change reads nothing from restarted brokers

**Found by** a model testing keys and "Two producers lost for good". b374fda does the same. The case that it found is fixed, and a narrower one is open.

**Symptom.** A producer is down while another's key change is recorded and takes effect. All nodes lose power, and the two other producers are lost.
The survivor takes no block from five intact brokers, and the procedure makes its fork final: 0 of 1,150 final payments were kept.

**Cause.** Gateways keep the attestations of a key change only in memory. After their restart nothing proved the new key, so the survivor dropped each `FetchResult` with an entry of that key,
and with it the earlier entry that records the change. It dropped the brokers' stored heartbeat too.

**Fix.** A producer without a quorum leader collects the changes in the hash-linked entries that a broker has signed with its TLS key (`linkauth/logged_changes.go`). Each needs its two approvals.
Those keys verify only further entries that a broker has signed, and the stored heartbeat in a broker's view. They are never announced or attested. Every producer's signature is still checked, because no hash covers it.

**Still open.** The survivor needs confirmed keys, as in [security-2](security-2-retired-keys.md). The brokers know the change and so confirm nothing, which leaves two gateways that have restarted from before it.
With one gateway it still reads nothing. By the code, the same holds if the gateways restart from after the change, but those show a greater final height in step 3.

**Failed fix.** Admitting a broker's signed entries without confirmed keys closed the case of one gateway in the simulator, and was not kept. By the code, one faulty gateway could then withhold the record,
and replace the signatures of later entries by those of the retired key. The survivor would store them for good. A sound fix needs the broker's signature to cover the producers', which changes a message.

**Tests.** `TestSurvivorThatMissedAKeyChangeReadsRestartedBrokers` in the simulator, and `linkauth/logged_changes_test.go`.
`TestUnconfirmedSurvivorThatMissedAKeyChangeReadsRestartedBrokers` is expected to fail. On real processes, the finder's script kept 1,150 of 1,150 final payments.

**Cost.** No message or format changes. The entries of a result that spans a missed change are verified up to twice.

## Closed by the offline recovery

The running survivor decides nothing any more: `zanzibar recover` reads the disks and the gateways offline. It takes the keys from the chain's own records, so `linkauth/logged_changes.go` is deleted.
`TestRecoveryKeepsTheBlocksAfterAKeyChangeThatTheSurvivorMissed` replaces the simulator's tests, the expected failure included, and also replaces the keys of all brokers.
On real processes, `TestRecoverFollowsKeyChangesThatTheSurvivorMissed` checks the result of [the command](../recovery-command.md).
