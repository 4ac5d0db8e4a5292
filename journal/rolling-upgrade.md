# Upgrading one node at a time

**Problem.** `upgrade_nodes` stopped the chain. Links now negotiate a message version, and SIGTERM already makes a leader hand over, so the restarts themselves needed nothing new. The question was how the script knows that a rolling upgrade is possible.

| Option | Verdict |
| --- | --- |
| The operator reads the changelog and picks a function | That was the manual's step. A mistake leaves a node that connects to nobody, and a script that waits 10 minutes for it. |
| Fall back to a full stop if the versions differ | Rejected. An operator who expects no stop would get one at a time that nobody chose. |
| The new program compares its versions with those that every node reports, and refuses | Chosen: `zanzibar check-upgrade`. The refusal names `--full-stop`. The same check refuses to go back past an activated protocol version. |

The archive protocol is not negotiated, so the check requires the same one. A release that serves two must widen it.

**Result.** `TestRollingUpgradeAndItsRollbackInterruptNoPayment` upgrades 11 nodes to a build with a later message version and back, at 100 payments/s on four busy cores. The longest pauses of three runs were 230, 211 and 126 ms.

## Two real builds

**Problem.** No two different builds had run together, and no load balancer had been in front of them.

| Source of the second message version | Verdict |
| --- | --- |
| A real change on main after the base | Not found. Messages skip unknown fields and types, and a hello skips trailing bytes, so every small useful change needs no version. One that needs it would stop sending something, such as the certificate in each heartbeat. That is a change of the hot path, and was not worth making for a test. |
| The same source twice, with another constant | The earlier test. It cannot see a format that has changed since the base. |
| The commit in `rolling-base`, against this source with an overlay | Chosen. The overlay raises the message and protocol versions, and adds a field to twelve messages, signed ones included. The base is a real older program, so any later change of a format fails the test. |

`TestRollingUpgradeFromTheBase` takes about 35 s and its two builds. `BenchmarkRollingUpgrade` measures the pause, which a busy machine can stretch.

At 3,000 payments/s and 2 million wallets, with 12 nodes on four shared Xeon vCPUs, the longest pauses of three runs were 79, 66 and 98 ms, and no payment was resent.
Verifiers get payments only under a heavy load, so they were checked by hand: at 25,000/s, a gateway of each build sent over 39,000 payments through a verifier of each build.

**What it found.**

- The first version sent 200 single payments a second, and missed a real change: a new section that only batches of 8 or more payments have. A run at 3,000/s left a gateway of the base stale for ever.
  The first guess was a stuck download. The test now also sends envelopes in batches of 32, and fails on that pair of commits.
- That gateway logged nothing, because failed downloads were logged at debug level. A block that does not decode is now an error in the log.
- [ops-43](bugs/ops-43-old-gateway-waits-for-ever.md).
- The status page had each node's release only in a tooltip.

**Not covered.** The next protocol version of the overlay differs only in its number. No release has yet raised the data directory's version at an activation instead of at its start: `RaiseVersion` must then move.

## An independent check

A model that had written none of this ran real processes on four shared vCPUs, each under `zanzibar bench` with all its checks. None had a wrong answer or a void.

| Run | Steps |
| --- | --- |
| 20 nodes, 100,000 wallets, 3,000/s | The base to main and back. The worst block gap was 1.015 s. |
| A private chain with a light gateway, a retention of 12 blocks, `store_state` and an object storage, 1,000/s | Up, back, a restore of the later build's backup by the base, an empty disk, and up again. `submit` refused while a producer, a broker or a gateway was down. Four nodes then missed the activation, and caught up. |
| A cancelled activation, 1,000/s | `check-upgrade` refused the base after the record, and passed after the cancellation. The base then ran on all nodes, past the cancelled height. |
| A chain of 872b478 with a changed fee and key | Its data, proof, backup, bench history and a payroll that was killed after 512 of 3,000 rows opened, and nobody was paid twice. Three nodes missed the activation of version 2, and caught up. |

The builds of the second and third run saved a snapshot every 16,000 payments, a delta every 3,000 and a block file every 8 blocks, so that a short run had all of them.
Reading the script found [ops-46](bugs/ops-46-upgrade-misses-lost-nodes.md).

## The limit of 300 ms stays in the test

`TestRollingUpgradeAndItsRollbackInterruptNoPayment` bounds the pause, and once measured 230 ms. Moving the bound to `BenchmarkRollingUpgrade` was considered, and rejected.
CI does not run that benchmark, and it does not run `upgrade_nodes`. The test's other checks, no void and no failed payment, would pass with a pause of seconds, so the move would be no replacement as strict.
Three more runs on three Xeon vCPUs, the first beside another cluster, had 111, 106 and 154 ms.

## Data of the three releases, written under load

Each release created a chain of eight nodes with its own `init`, each node in a network namespace. It ran 1,000 payments/s among 5,000 wallets for about 80 blocks, with a SIGKILL of a producer and a broker, and a backup.
A payroll and then all nodes were killed under load. This build took over with `upgrade_nodes --full-stop`, and the chains with a payroll activated protocol version 2. At last every disk was erased, and the chain recovered from the old backup alone.

| Unchanged after the upgrade | 3f0ec94 | d2651fa | 872b478 |
| --- | --- | --- | --- |
| Blocks | 76 of 76 | 88 of 88 | 83 of 83 |
| Positions that a client was given | 957 of 957 | 942 of 942 | 656 of 656 |
| Saved proofs that verify | 240 of 240 | 320 of 320 | 237 of 237 |
| Cursors that resume exactly | 158 of 158 | 168 of 168 | 132 of 132 |
| Payouts that were paid once | no journal | 12,000 of 12,000 | 4,000 of 4,000 |
| Preconfirmations that are still served | 238 of 240 | 235 of 236 | 164 of 164 |
| Blocks from the backup alone | 66 of 66 | 67 of 67 | 69 of 69 |

The three missing preconfirmations are of the block that was open at the kill: those releases stored the acks only once a block was final. `zanzibar_getPaymentProof` still proves those payments. No run had a retention.
