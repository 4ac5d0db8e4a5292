# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes its time, and the [manual](../docs/architecture.md) describes today. [bugs.md](bugs.md) is the index of the single bugs in [bugs/](bugs).

## The exact rules

- [rules-of-the-producers](rules-of-the-producers.md): The stream, the rotation, the watchdog, breakers, key changes, signatures and links, with their timeouts.
- [rules-of-the-gateways](rules-of-the-gateways.md): Barriers, statuses, parking, overload and routes, with their thresholds.
- [rules-of-the-storage](rules-of-the-storage.md): Damage, merges, snapshots, uploads, the migration and the archive protocol.

## Consensus and seals

- [node-structure](node-structure.md): Where the implementation leaves the starting design.
- [membership](membership.md): One type for quorums, and the rotation in parts.
- [five-producers](five-producers.md): What had to change for five producers on real processes.
- [seal-watchdog](seal-watchdog.md): A deadline that keeps blocks on schedule by construction.
- [early-solo-seal](early-solo-seal.md): Why an early solo seal lengthened the next gap.
- [seal-visibility](seal-visibility.md): Seals that were on time, but that no node showed.
- [view-lag](view-lag.md): A solo producer that showed its own seal late.
- [breakers-and-gating](breakers-and-gating.md): Breakers that need progress, and the gate before a seal.
- [fitness-to-lead](fitness-to-lead.md): Keeping a slow producer from leading.
- [takeover-under-load](takeover-under-load.md): Bounding the sealer's steps.
- [takeover-writes](takeover-writes.md): The disk writes on the path of a takeover.
- [fault-recovery](fault-recovery.md): Recovery times under real faults.
- [chain-replacement](chain-replacement.md): Replacing a long chain, and a survivor that is behind.
- [resubmission](resubmission.md): Submitting abandoned payments again under load.
- [three-sites](three-sites.md): Latency between distant sites.

## Keys, versions and recovery

- [configuration-changes](configuration-changes.md): Replacing keys and the fee, and revoking certificates.
- [gateway-distrust](gateway-distrust.md): What a faulty gateway can still do.
- [protocol-version](protocol-version.md): The protocol version and entry format 3.
- [message-encoding](message-encoding.md): Messages that can gain fields.
- [rolling-upgrade](rolling-upgrade.md): Upgrading one node at a time.
- [recovery-command](recovery-command.md): Why recovery from lost producers is an offline command.
- [broker-fence](broker-fence.md): The brokers' fence and their list of changes.
- [clearing-the-recovery-mark](clearing-the-recovery-mark.md): The earlier, online recovery from two lost disks.

## Ledger and payments

- [ledger](ledger.md): One table, changed in place, with an undo journal.
- [one-executor](one-executor.md): One rule for payments, and one ledger on a producer.
- [state-commitment](state-commitment.md): The block roots: two tries and a lattice hash.
- [payment-types](payment-types.md): Envelopes, assets and holds as records.
- [payment-types-in-the-apis](payment-types-in-the-apis.md): What clients are told about those payments.
- [payment-status](payment-status.md): Deriving a payment's status in one place.
- [read-barrier](read-barrier.md): Consistent reads without a clock.
- [preconfirmation-proof](preconfirmation-proof.md): Proving a promised position with the genesis alone.
- [finality-proof](finality-proof.md): A proof for every confirmed payment.
- [parking](parking.md): How long a payment waits for its nonce or its funds.

## Storage

- [disk-stalls](disk-stalls.md): Who writes each byte at the peak, and why deletions are paced.
- [entry-store](entry-store.md): The write path of the write-ahead log.
- [history-segments](history-segments.md): Blocks and their proofs in one kind of file.
- [history-index](history-index.md): Finding a final payment by hash and by address.
- [pruned-history](pruned-history.md): Answers about pruned payments.
- [proof-retention](proof-retention.md): Keeping void marks and proofs available.
- [object-storage](object-storage.md): Bounded disks without pruning.
- [storage-deletions](storage-deletions.md): What each deletion that rests on the object storage knows.
- [scrub](scrub.md): Finding and repairing corruption.
- [restart](restart.md): Starting quickly with a large ledger.
- [snapshot-deltas](snapshot-deltas.md): Deltas between the snapshots of a large ledger.
- [soak](soak.md): 30 minutes at 50,000 payments/s with an object storage, and deltas under SIGKILL.

## Gateways and APIs

- [gateway-parts](gateway-parts.md): Splitting the gateway's state machine.
- [cheap-replicas](cheap-replicas.md): Cheaper views, and gateways without a ledger.
- [json-rpc-server](json-rpc-server.md): Why the JSON-RPC server is not go-ethereum's.
- [transport](transport.md): Links between nodes, and the devnet's fault proxies.
- [connection-limits](connection-limits.md): Staying within the limit of open files.
- [probe-periods](probe-periods.md): Probes and timers on an idle cluster.
- [starved-gateways](starved-gateways.md): Failing the readiness of a gateway that lacks CPU time.
- [reader-fan-out](reader-fan-out.md): Streams to many readers, cursors and catching up.
- [reader-scale](reader-scale.md): Readers and reads at scale.
- [idle-subscribers](idle-subscribers.md): The memory and CPU time of an idle subscriber.
- [cursor-anchor](cursor-anchor.md): Cursors after a restore.
- [catch-up-herd](catch-up-herd.md): Many gateways and readers that catch up at once.
- [returning-nodes](returning-nodes.md): A producer or broker that returns under a heavy load.

## Overload

- [flow-control](flow-control.md): Budgets and windows that end the collapses on full links.
- [overload](overload.md): Refusing load without a collapse.
- [holding](holding.md): Holding payments instead of refusing them.
- [sender-queues](sender-queues.md): One queue for each sender, since replaced.
- [shedding-by-nonce](shedding-by-nonce.md): Refusing the highest nonces first.
- [overload-under-jitter](overload-under-jitter.md): Why shedding sustained itself, and cheaper refusals.
- [polls-and-herds](polls-and-herds.md): Polls and reconnections give way to payments.
- [flash-sale-and-reads](flash-sale-and-reads.md): A flash sale, and the time of each read.

## Speed

- [speed](speed.md): The first optimizations.
- [where-the-time-goes](where-the-time-goes.md): The phases of a payment at full size.
- [national-scale](national-scale.md): Two minutes, lost power, a lost site and an upgrade with 100 million wallets.
- [separate-machines](separate-machines.md): Throughput on separate machines.
- [episodes-at-the-peak](episodes-at-the-peak.md): Why a minute at 300,000 payments/s misses 100 ms.
- [gateway-changes-tested](gateway-changes-tested.md): An independent test of the cheaper gateways.
- [speed-after-the-redesign](speed-after-the-redesign.md): The redesigned hot path against 872b478.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes after d2651fa cost in speed.
- [cost-of-the-seams](cost-of-the-seams.md): What the new messages, formats and executor cost.
- [batch-pacing](batch-pacing.md): When the leader cuts a batch.
- [leader-pipeline](leader-pipeline.md): Taking work off the leader's loop.
- [leader-loop](leader-loop.md): Reordered nonces, 500 million accounts, and the stages of token transfers.
- [producer-execution](producer-execution.md): A producer's work per payment, besides signatures.
- [producer-cpu-time](producer-cpu-time.md): The producers' CPU time, and the tail after a seal.
- [signature-checks](signature-checks.md): Key hints against verifiers.
- [vector-recovery](vector-recovery.md): Recovering senders in vector lanes.
- [own-payments](own-payments.md): What a gateway's own payments cost.
- [gateway-cpu-time](gateway-cpu-time.md): What the payments of other gateways cost.
- [payment-types-speed](payment-types-speed.md): The speed of assets and envelopes.
- [wallet-calls](wallet-calls.md): Load that pays as a stock wallet does.
- [heap](heap.md): Page faults of a growing heap.
- [cpu-affinity](cpu-affinity.md): Latency at light load, and CPU affinity.
- [light-load](light-load.md): The tail at 3,000 payments/s on two and three cores.

## SDKs and tools

- [payout-journal](payout-journal.md): A payroll that survives a crash.
- [payouts-on-a-nonce-key](payouts-on-a-nonce-key.md): Why each payout journal has its own nonce key.
- [typescript-package](typescript-package.md): Verifying proofs in TypeScript.
- [back-office-export](back-office-export.md): Exports to PostgreSQL and to webhooks.
- [client-limits](client-limits.md): The remainders of client bugs that no client or node can fix.
- [statements-and-first-start](statements-and-first-start.md): Statements, and the first start on empty volumes.
- [status-page-diagnosis](status-page-diagnosis.md): How the status page judges a node.
- [strict-input](strict-input.md): Input that was read as something else.
- [devnet-allocation](devnet-allocation.md): Funding 2 million devnet wallets.
- [load-generator](load-generator.md): The load generator and the checker.
- [libraries](libraries.md): One library for each job.
- [shortening-the-app-manual](shortening-the-app-manual.md): What left the pages for app developers.

## Tests and audits

- [simulator](simulator.md): The deterministic simulator.
- [tests-of-each-promise](tests-of-each-promise.md): The tests that check each promise.
- [ci-duration](ci-duration.md): The duration of the CI.
- [code-review](code-review.md): A model's review of the code.
- [reachable-panics](reachable-panics.md): Panics that a message, a file or a disk error can reach.
- [operations-trial](operations-trial.md): The operators' procedures on separate machines.
- [five-producers-tested](five-producers-tested.md): An independent test of five producers.
- [independent-check](independent-check.md): The first four audits.
- [audit-rig](audit-rig.md): The rig that records and checks what clients see.
- [audit-promises](audit-promises.md): The promises, and the evidence for each.
- [audit-runs](audit-runs.md): The rig on separate machines.
- [audit-on-one-machine](audit-on-one-machine.md): The rig on one machine.
- [audit-after-the-seams](audit-after-the-seams.md): The audit after the new messages, formats and recovery.
- [audit-of-the-hot-path](audit-of-the-hot-path.md): The audit of the redesigned hot path.
- [audit-matrix](audit-matrix.md): The audit of five producers, the payment types, private access and object storage.
