# The promises, and the evidence for each

A model that wrote none of the product listed these from the requirements (R), the contract (C), the README and docs/ (D). The verdicts are in
[audit 3](audit-runs.md#audit-3-build-378ef53-schedule-seed-4). A name such as `seal-gap` is a check of [the rig](../test/audit/README.md#promises-and-their-checks), and "idle" is one of its checks without load.
The last column is the authors' own tests and bench scenarios. They were matched by their names and by the docs, and not read, so they are not independent evidence.

## The five promises and the three failures

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| A seal every 1.5 intervals while a producer is up, in any state of the log | R | `seal-gap` | Simulator I1, I5 |
| A preconfirmation follows storage on a majority of the brokers | R | `durability`, `preconfirmation-proofs`. No disk is read. | I3; `TestPowerLossKeepsAcknowledgedWrites` |
| It is also on disk at two producers | D | Only through power losses and `honored-or-void` | I3 |
| A block has its preconfirmed payments in order, or a void mark covers them | R | `honored-or-void`, `sequence-readers` | I4 |
| The void is public within 5 s, also with the log down and one producer left | R, C | `void-delay`, `void-marks` | `survivor-voids` |
| The successor honors the log's durable prefix; losing one producer voids nothing | R, D | **None: the rig accepts any marked void** | I4; `survivor-behind`, `leader-kill` |
| An accepted payment is sealed or rejected in 30 s, and never sealed twice | R | `one-outcome`, `outcome-delay` | I6 |
| No preconfirmation from a frozen view, 250 ms into an outage | R, D | `frozen-view` | I7 |
| A frozen tail stops no block | R | `seal-gap` under `freeze`. Only the devnet's freeze keeps answering the producers. | `frozen-tail` |
| A poison record starves nothing | R | 64 payments of 120 KiB every 47 s, under `outcome-delay`. Their effect on latency is not judged. | `poison-record` |
| 400 readers that catch up stall no seal | R | `--herd` under `seal-gap` and `sequence-readers`. They start 90 blocks behind, with no partition. | `catch-up-herd` |
| A preconfirmation within 100 ms at 3,000 payments/s | R | Counted, not judged | `bench` |

## Answers

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| -32005 means not taken; validation errors are true; the same bytes get the original outcome | C | `send-answers` | `duplicates` |
| `final` and `rejected` are permanent; statuses can be ordered; no `unknown` after a confirmation | C, D | `statuses` | Simulator, "wrong status" |
| A client reads its own writes on any node; receipts are final only; no false null | C | `reads` | `polling` |
| A final block is never replaced, and every producer keeps it | C, D | `chain`, and the block hash of every final answer | I2 |
| Money is conserved, and the base fee is the whole price | C, D | `accounts`, for 200 wallets | Simulator, "ledger"; `zanzibar verify` |
| Every confirmed payment has a proof on every node, which the genesis alone verifies | C | `proof-availability`, `preconfirmation-proofs`, `finality-proofs` | `TestChangingAnyFieldFails` |
| Readers resume on any gateway with no gap or repeat, and hear of voids | C | `sequence-readers`, `payment-readers` | `TestVoid` |
| A heartbeat every 500 ms from a fresh gateway | C | `heartbeats`, for one reader | `TestStreamsWithoutAFreshSourceAndWithoutTheLog` |
| No answer says that a pruned payment never happened | C | Idle. No block file is deleted there. | `TestRetentionDeletesBlocksAndALateProducerReturns`, `TestExpiredCursor` |
| Each cell of the contract's table is served, not only never wrong; a read waits 500 ms; a nonce gap waits 2 s; an unfunded payment is refused in 100 ms | C | None | `TestContract`, `unfunded` |
| Stock clients work, and report no failure for a payment that executes | C | None | `TestStockClients` |
| `/provisional` streams, the binary stream, listings and statements are complete | C, D | None | `test/readers` |
| The limits refuse with -32005; overload breaks no promise | D | The five promises, when a run is overloaded | `TestOverloadBreaksNoPromise`, `waiting-calls` |

## Trust and keys

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| An altered proof or block is refused by `zanzibar verify` | D | Idle | `TestChangingAnyFieldFails` |
| The SDKs refuse them too | D | None | `TestVerifyPaymentCatchesALyingGateway`; the test vectors |
| Producers and brokers trust no gateway | D | `freeze` only | `FuzzGatewayMessages`, `TestFloodingGatewayBreaksNoPromise` |
| A key changes at its height, without a restart or a broken promise | D | `key-changes`, with all other checks | Simulator seeds from 1,000,000,000 |
| A change needs two producers' newest keys | D | `key-changes`, for the recorded changes; idle, for those in a proof. The rig submits no invalid change. | Those seeds |
| A verifier that knows a change refuses the old key | D | Idle | The test vectors |
| The fee and the fee account change at their height | D | None | `TestReplaceCompromisedKeysAndChangeTheFee` |
| A revoked or duplicate identity is locked out; a renewal loses no message | D | None | That test; `TestSecondProcessWithAProducersKeysExits`, `certificate-expiry` |
| A failed verifier node refuses no payment | D | Faults on verifiers, under the five promises only | `TestProducersCheckSignaturesWhileTheVerifiersFail` |
| `RunPayouts` pays exactly once | D | None | `TestPayoutsSurviveLostAnswers` and others in `client` |

## Disks and operations

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| A power loss, a pause, a clock step, or a slow or full disk costs only time | D | All checks, on separate machines | `TestPowerLossEverywhere` |
| A node with an empty, old or damaged disk catches up before it votes or answers | D | All checks, under `wipe`, `replace`, `old_disk`, `corrupt_disk` | I8; `TestProducerReturnsWithADamagedDisk` |
| Corruption is found and repaired in the background | D | `scrub`, for block files | |
| Backups restore; two or three lost producers can be recovered | D | None. Tried once, below. | `test/operations` |
| Data of an earlier release opens | D | None. Tried once, below. | `test/compatibility` |
| The commands, files and faults of the devnet are as in the contract, and need no root | C | The rig's tests use most of them. Tried once without root, below. | `test/devnet` |
| `/readyz` fails while reads are refused; metrics and alerts exist | C, D | The guard and `scrub` read some metrics. | `test/monitoring` |
| The figures in `docs/performance.md` | D | None | `scripts/benchmark` |

## A fresh clone, without root

The user `nobody` ran these on a clone of 388dc1b, with an empty module cache. No command of the product failed.

| Commands | Notes |
| --- | --- |
| The README's build, `devnet up --faults`, `send`, `status`, `bench` and `bench --scenario frozen-tail` | As written. All checks passed. |
| Those of the pages on verification, changes, statements, the SDK's examples, TypeScript and bench; the simulator's; `go test ./test/compatibility ./test/typescript` | The simulator ran 40 seeds, the fuzzer 5 s, and the other loads 3 to 15 s. |
| `scripts/release`, `init` and its subcommands, `prepare-first-start`, `backup`, `restore`, `clear-recovery-mark`, and the `zanzibar` commands for a compromised key | Twenty nodes ran from their bundles on loopback addresses, so the topology also got `listen_host` and admin ports. |
| This build on a devnet of 3f0ec94, with 16,198 payments and 11 void marks, whose nodes had all been killed | A receipt, the void marks and two blocks were equal. `zanzibar verify` accepted the whole chain and an old preconfirmation. An old backup restored a producer, and a broker's key changed. |

Not run: whatever needs `ssh`, `sudo`, systemd, containers or `cast`, the recovery from the loss of all producers, and the full test suite.

## Review of four changes to tests

A model that did not write them compared each test with its earlier form.

| Commit | As strict? | Evidence |
| --- | --- | --- |
| d2c50b0 | Stricter | It adds a seed and a bound of 50 ms on a step, and keeps the condition and the timeout. The mutation now fails at that bound, with a step of 1.42 s, and no longer at a late seal. |
| f3bfc09 | The simulator is stricter. The gateway's test is as strict. | The check of new heights runs in a superset of the earlier cases, and draws no random number. The report needs `Confirmed` since that commit; without it the first assertion would hold for the wrong reason. That unit test no longer has an unconfirmed report; the new simulator test covers one. |
| 9291e03 | Yes | The assertions are the same. After the link is down, the partition now lasts 2.4 and 5.0 s, measured once, in place of 0.3 s. A recovery from the shorter partition is no longer this test's case. |
| 28c2980 | Yes | Each patch removes the same condition from the moved code, and names the same test and check. All three mutations were run, and failed that check. |
