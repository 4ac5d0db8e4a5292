# The promises, and the evidence for each

A model that wrote none of the product listed these from the requirements (R) and from the README and docs/ as of bcd831a3 (D). The verdicts are in
[the audit of the matrix](audit-matrix.md). A name such as `seal-gap` is a check of [the rig](../test/audit/README.md#promises-and-their-checks), and "idle" is one of its checks without load.
**"None" means that no independent check exists.** The last column is the authors' own tests and bench scenarios. They were matched by their names and by the docs, and not read, so they are not independent evidence.

The matrix runs on one machine. It applies no power loss, old, slow or full disk, clock step or CPU starvation, and has no verifier nodes. Only [the audits on separate machines](audit-runs.md) had those, on earlier builds.

## The five promises and the three failures

Every check here runs with three and with five producers, and covers the new payment types too.

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| A seal every 1.5 intervals while a producer is up, in any state of the log | R | `seal-gap` | Simulator I1, I5 |
| A preconfirmation follows storage on a majority of the brokers | R | `durability`, `preconfirmation-proofs`. No disk is read. | I3; `TestPowerLossKeepsAcknowledgedWrites` |
| It is also on disk at a quorum of producers, and its proof outlives a crash of all nodes | D | Through kills and wipes, under `honored-or-void` and `proof-availability` | I3; `TestPreconfirmationOutlivesACrashOfAllNodes` |
| A block has its preconfirmed payments in order, or a void mark covers them | R | `honored-or-void`, `sequence-readers` | I4 |
| They have the same transfers | D | `transfers` | |
| The void is public within 5 s, also with the log down and one producer left | R | `void-delay`, `void-marks` | `survivor-voids` |
| Losing one of three producers, or two of five, voids nothing | D | `honored-or-void`: a void needs a fault in every possible quorum | `leader-kill`, `five-two-lost` |
| A solo successor honors the log's durable prefix | R | Weakly: a void needs some fault that may have kept a producer from the log. The record lacks what the log held. | I4; `survivor-behind` |
| An accepted payment is sealed or rejected in 30 s, and never sealed twice | R | `one-outcome`, `outcome-delay` | I6 |
| No preconfirmation from a frozen view, 250 ms into an outage, also on a light gateway | R, D | `frozen-view` | I7 |
| A frozen tail stops no block | R | `seal-gap` under `freeze` | `frozen-tail` |
| A poison record starves nothing | R | 64 payments of 120 KiB every 47 s, under `outcome-delay`. Their effect on latency is not judged. | `poison-record` |
| 400 readers that catch up stall no seal | R | `--herd` under `seal-gap` and `sequence-readers`. The matrix has only 40. They start 90 blocks behind, with no partition. | `catch-up-herd` |
| A preconfirmation within 100 ms at 3,000 payments/s | R | Counted, not judged | `bench` |

## Answers

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| -32005 means not taken; validation errors are true; the same bytes get the original outcome | D | `send-answers` | `duplicates` |
| An answer that lets a client sign again is never followed by an execution, under any hash | D | `send-answers`, `intent-answers`, `one-outcome` | `TestPaymentTypes` |
| A temporary refusal has a true reason | D | For an intent, only that the reason is possible. The record lacks the node's pending state. | `TestPaymentTypes` |
| `final` and `rejected` are permanent; statuses can be ordered; no `unknown` after an acceptance | D | `statuses` | Simulator, "wrong status" |
| A status lists its `voided` positions; a response has the stale mark; a repeat is marked within 1 s; `requireFinalBlock` | D | None | `TestContract`, `TestOneOfTheCopiesThatWaitForATakeoverIsTheOriginal` |
| A client reads its own writes on any node; receipts are final only; no false null | D | `reads`, with the pending nonce of each nonce key. Pending balances are not judged. | `polling` |
| A final block is never replaced, and every producer serves it | D | `chain`, and the block hash of every final answer | I2 |
| Money is conserved, and the base fee is the whole price | D | `accounts` for 200 plain wallets, `ledger-state` for all wallets of the intents. The matrix also runs `zanzibar verify`. | Simulator, "ledger" |
| Every confirmed payment has a proof on every node, which the genesis alone verifies | D | `proof-availability`, `preconfirmation-proofs`, `finality-proofs` | `TestChangingAnyFieldFails` |
| Readers resume on any gateway with no gap or repeat, and hear of voids | D | `sequence-readers`, `payment-readers`; `listings` for the final events of intents | `TestVoid` |
| A heartbeat every 500 ms from a fresh gateway | D | `heartbeats`, for one reader | `TestStreamsWithoutAFreshSourceAndWithoutTheLog` |
| A listing is complete, and its cursor works on any node | D | `listings`, after the faults | `test/readers` |
| No answer says that a pruned payment never happened | D | Idle. No block file is deleted there. | `TestRetentionDeletesBlocksAndALateProducerReturns` |
| Each cell of the consistency table is served, not only never wrong; the waits of 25 ms, 500 ms and 2 s | D | None | `TestContract`, `unfunded` |
| Stock clients and the SDKs work, and report no failure for a payment that executes | D | None | `TestStockClients`, `test/typescript` |
| `/provisional` streams, the binary stream, logs, statements and the export are complete | D | None | `test/readers`, `TestExport` |
| The limits refuse with -32005; overload breaks no promise | D | The five promises, when a run is overloaded | `TestOverloadBreaksNoPromise`, `waiting-calls` |

## Payment types

The authors' tests are `TestPaymentTypes` and the simulator's seeds with payment types.

| Promise | The rig |
| --- | --- |
| The calls of an envelope execute together or not at all; a payment that would fail leaves no trace | `ledger-rules`, `transfers`, `ledger-state` |
| `validAfter` and `validBefore` bound the block's timestamp; a preconfirmation holds past the expiry | `ledger-rules`, `honored-or-void` |
| Nonce keys are ordered and independent; an expiring nonce executes once, also when it is sent again | `ledger-rules`, `intent-answers` |
| A sponsor pays the fee; one intent executes once under several hashes, and answers name the hash that did | `ledger-state`, `ledger-rules`, `intent-answers`, `one-outcome` |
| P-256 and WebAuthn signatures work | They sign an eighth of the intents. The rig sends no invalid signature. |
| A freeze refuses its account in every role, also in a plain transfer; releases and expiries still refund | `ledger-rules`, `hold-expiry` |
| Only the authority, the issuer, the spender or the payee may make their calls | `ledger-rules` |
| A hold ends once, returns by itself from `expiresAt`, and keeps its ID until then | `ledger-rules`, `hold-expiry` |
| The gas of an envelope, and the transfers in receipts and proofs | `transfers`; the proofs' checks |
| The limits on assets, keys, allowances, holds and expiring nonces; refused fields; the change to protocol version 2 | None |

## Private access

The authors' tests are in `test/access`. The rig signs its own tokens with a JWT library, and probes over WebSockets only.

| Promise | The rig |
| --- | --- |
| Balances, nonces, freezes, listings, streams, estimates and payments need a token that covers them, on every node and path, under faults | `private-access` |
| Full blocks, block receipts, raw blocks and the `sequence` stream need an operator token | `private-access` |
| Other parties see only their own transfers and logs, and a redacted transaction | `private-access` |
| Without a token, a refusal shows no balance or nonce, a receipt no amount of a hold, and a status no reason | `private-access`. Few probed payments are rejected, so the last is weak. |
| An expired token, or one of another key or chain, gives 401; a subscription closes with 1008 when its token expires | `private-access` |
| Allowances and holds need a token; the authority reads every freeze; ES256 and RS256; the rotation of token keys; browser origins; the `Authorization` header | None |

## Object storage

The authors' test is `TestFinalPaymentsSurviveWithAnObjectStorage`.

| Promise | The rig |
| --- | --- |
| Each final block is uploaded within 10 s | `upload-delay` |
| Old payments are served from the storage, and nothing is pruned, also after a producer has lost its disk | `expired-history`, `chain`, `listings`, `send-answers` for late repeats |
| While the storage is down, payments go on, and an old payment gives -32005, never a denial | `storage-outage`, `expired-history`, `statuses` |
| A producer deletes a block only once the storage has it | Through `chain` and `zanzibar verify --history-url` after the outages. The matrix prints how many producers have deleted block 1. |
| The disk stays bounded; a full, corrupt or lying storage; `file://`; a restore or recovery from the storage | None |

## Trust and keys

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| An altered proof or block is refused by `zanzibar verify` | D | Idle, for plain transfers | `TestChangingAnyFieldFails` |
| The SDKs refuse them too | D | None | `TestVerifyPaymentCatchesALyingGateway`; the test vectors |
| Producers and brokers trust no gateway | D | `freeze` only | `FuzzGatewayMessages`, `TestFloodingGatewayBreaksNoPromise` |
| A key changes at its height, without a restart or a broken promise | D | `key-changes`, with all other checks | Simulator seeds from 1,000,000,000 |
| A change needs a majority's newest keys | D | `key-changes`, for the recorded changes; idle, for those in a proof. The rig submits no invalid change. | Those seeds |
| A verifier that knows a change refuses the old key | D | Idle | The test vectors |
| The fee and the other settings change at their height | D | None | `TestReplaceCompromisedKeysAndChangeTheFee` |
| A revoked or duplicate identity is locked out; a renewal loses no message | D | None | That test; `TestSecondProcessWithAProducersKeysExits`, `certificate-expiry` |
| A failed verifier node refuses no payment | D | Not in the matrix | `TestProducersCheckSignaturesWhileTheVerifiersFail` |
| `RunPayouts` pays exactly once | D | None | `TestPayoutsSurviveLostAnswers` and others in `client` |

## Disks and operations

| Promise | From | The rig | The authors' tests |
| --- | --- | --- | --- |
| A kill, a graceful stop or a pause costs only time | D | All checks | `TestRollingRestart` |
| So does a power loss, a clock step, or a slow or full disk | D | Not in the matrix | `TestPowerLossEverywhere`, `TestFinalPaymentsSurviveMixedStorageFaults` |
| A node with an empty, old or damaged disk catches up before it votes or answers | D | All checks, under `wipe` and `corrupt_disk`. `old_disk` is not in the matrix. | I8; `TestProducerReturnsWithADamagedDisk` |
| Corruption is found and repaired in the background | D | `scrub`, for block files, without a retention | |
| Backups restore; a lost majority of the producers can be recovered | D | None. Tried once, below. | `test/operations` |
| A rolling upgrade fails no payment; data of an earlier release opens | D | None. The second was tried once, below. | `TestRollingUpgradeAndItsRollbackInterruptNoPayment`, `test/compatibility` |
| The commands, files and faults of the devnet work, and need no root | D | The rig uses most of them. Tried once without root, below. | `test/devnet` |
| `/readyz` fails while reads are refused; metrics and alerts exist | D | The guard and `scrub` read some metrics. | `test/monitoring` |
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
