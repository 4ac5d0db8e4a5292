# Bugs

Every bug found since d2651fa. An open one is also in the [known issues](../README.md#known-issues), and a limit in the [fault model](../docs/guarantees.md#fault-model); its entry says which part is fixed. A new bug gets the next number of its group.

| ID | State | Entry |
| --- | --- | --- |
| loss-1 | fixed | [final blocks vanished from all three producers](bugs/loss-1-snapshot-drops-blocks.md) |
| loss-2 | fixed | [a restart with over 64 unarchived blocks stopped the chain](bugs/loss-2-unarchived-blocks-pruned.md) |
| loss-3 | fixed | [a backup of a replaced chain was served, and replaced the healthy producers' blocks](bugs/loss-3-replaced-chain.md) |
| loss-4 | fixed | [a backup held the index of blocks that it lacked](bugs/loss-4-backup-index-surplus.md) |
| loss-5 | fixed | [a backup held certificates of blocks that it lacked](bugs/loss-5-backup-certificate-surplus.md) |
| loss-6 | fixed | [a stale or incomplete backup exited 0](bugs/loss-6-stale-backup.md) |
| loss-7 | fixed | [`wait_for_history` returned before the history was copied](bugs/loss-7-wait-for-history.md) |
| loss-8 | fixed | [an abandoned payment was dropped without a rejection](bugs/loss-8-pruned-rival.md) |
| loss-9 | fixed | [an accepted payment was lost with one disk](bugs/loss-9-accepted-on-two-disks.md) |
| loss-10 | limit | [a rolled-back disk votes after one answer](bugs/loss-10-unwitnessed-rollback.md) |
| loss-11 | fixed | [a corrupt last record passes as a torn write](bugs/loss-11-corrupt-last-record.md) |
| loss-12 | fixed | [salvage stored an abandoned block as final](bugs/loss-12-salvage-memo.md) |
| loss-13 | fixed | [three operator mistakes lose final blocks](bugs/loss-13-operator-mistakes.md) |
| loss-14 | fixed | [the scrub started over at each restart](bugs/loss-14-scrub-restarts.md) |
| loss-15 | **open** | [proofs that a stop of several nodes takes away](bugs/loss-15-proofs-at-a-stop.md) |
| loss-16 | fixed | [a restart lost void notices](bugs/loss-16-void-notices.md) |
| loss-17 | fixed | [a restore undid key changes](bugs/loss-17-restore-undoes-key-changes.md) |
| loss-18 | fixed | [restore printed a height below the restored chain's](bugs/loss-18-restore-height.md) |
| loss-19 | fixed | [a gateway reported a lost payment as final after "Two producers lost for good"](bugs/loss-19-gateway-keeps-lost-chain.md) |
| loss-20 | fixed | [a data directory kept the surplus of an earlier restore](bugs/loss-20-surplus-in-a-data-directory.md) |
| loss-21 | **open** | [a lost oldest block file counted as pruned, and backups omitted it](bugs/loss-21-lost-file-counts-as-pruned.md) |
| loss-22 | fixed | [a restore lost the finality proofs of blocks that the peers had pruned](bugs/loss-22-backup-lacks-finality.md) |
| loss-23 | fixed | [two disks that are known to be old vote unattended](bugs/loss-23-known-old-disks.md) |
| loss-24 | fixed | [a backfill dropped the certificates of a block whose lookup failed](bugs/loss-24-backfill-misses-certificates.md) |
| loss-25 | fixed | [a disk of a replaced chain joins while a peer is down](bugs/loss-25-replaced-disk-joins.md) |
| loss-26 | fixed | [an upgrade from an earlier release lost the acks of the open block](bugs/loss-26-upgrade-loses-acks.md) |
| loss-27 | fixed | [a lost block becomes final between a generation's promise and its first vote](bugs/loss-27-lost-block-after-a-promise.md) |
| loss-28 | fixed | [a burst of heights lost the certificates of some preconfirmations](bugs/loss-28-burst-loses-certificates.md) |
| loss-29 | fixed | [an old disk runs if the new generation has no final block yet](bugs/loss-29-old-disk-before-the-first-final-block.md) |
| loss-30 | fixed | [a leader that returns past its last block drops that block's certificate](bugs/loss-30-stored-certificate-behind-a-snapshot.md) |
| loss-31 | fixed | [the loss of the only copy of a block was silent](bugs/loss-31-lost-only-copy-is-silent.md) |
| loss-32 | fixed | [after a retention was removed, producers never fetched what the last one still had](bugs/loss-32-removed-retention-skips-blocks.md) |
| loss-33 | fixed | [a raised retention served blocks without their proofs](bugs/loss-33-raised-retention-lacks-proofs.md) |
| loss-34 | fixed | [a new disk skipped the blocks between a peer's two gaps](bugs/loss-34-backfill-skips-blocks-between-gaps.md) |
| loss-35 | fixed | [after an upgrade, `wait_for_history` did not cover the proofs that an earlier replacement lacked](bugs/loss-35-upgrade-skips-the-proof-copy.md) |
| loss-36 | fixed | [revoking the TLS keys of two lost producers loses final blocks](bugs/loss-36-revocation-loses-final-blocks.md) |
| loss-37 | fixed | [the survivor reads nothing from a minority of restarted brokers](bugs/loss-37-minority-of-restarted-brokers.md) |
| loss-38 | fixed | [the runbook's advice for a lost only copy dropped the newer blocks](bugs/loss-38-runbook-restore-drops-newer-blocks.md) |
| loss-39 | fixed | [with one silent peer, the backfill copied nothing until the blocks had expired](bugs/loss-39-silent-peer-stops-the-backfill.md) |
| loss-40 | fixed | [a backup omitted the index of a lost block](bugs/loss-40-backup-lacks-the-index-of-a-lost-block.md) |
| loss-41 | fixed | [the backup that found a lost block still omitted its index](bugs/loss-41-first-backup-lacks-the-index.md) |
| loss-42 | fixed | [with a silent peer, offered blocks expired during the copy](bugs/loss-42-blocks-expire-during-the-copy.md) |
| loss-43 | fixed | [with a retention, a slow backup lacked proofs or retained blocks](bugs/loss-43-retention-empties-a-running-backup.md) |
| loss-44 | fixed | [after an early revocation, the survivor ignores the gateways' blocks](bugs/loss-44-revoked-producers-and-replaced-brokers.md) |
| loss-45 | fixed | [a survivor that is behind a key change reads nothing from restarted brokers](bugs/loss-45-survivor-behind-a-key-change.md) |
| loss-46 | fixed | [a slow backup omitted a corrupt block that expired meanwhile](bugs/loss-46-slow-backup-omits-a-corrupt-block.md) |
| loss-47 | fixed | [a survivor that missed a change of all brokers' keys loses final blocks](bugs/loss-47-survivor-behind-all-broker-keys.md) |
| loss-48 | fixed | [a replaced producer was ready before it had the history](bugs/loss-48-ready-without-history.md) |
| loss-49 | fixed | [a survivor's solo entries evicted the blocks that a recovery needs](bugs/loss-49-solo-entries-evict-evidence.md) |
| loss-50 | fixed | [an earlier release opened data that it could not decode](bugs/loss-50-earlier-release-opens-newer-data.md) |
| loss-51 | fixed | [a recovery guaranteed every preconfirmation from brokers that had lost their disks](bugs/loss-51-guarantee-from-refilled-brokers.md) |
| loss-52 | fixed | [a second recovery required a change that the first had given up](bugs/loss-52-plan-requires-a-lost-change.md) |
| loss-53 | fixed | [shedding could drop an abandoned payment](bugs/loss-53-shedding-drops-an-abandoned-payment.md) |
| loss-54 | fixed | [objects of a replaced chain decided what the index holds](bugs/loss-54-objects-of-a-replaced-chain.md) |
| loss-55 | fixed | [a replaced producer was ready before the expired blocks were uploaded](bugs/loss-55-index-ahead-of-its-blocks.md) |
| loss-56 | fixed | [blocks restored from the storage never got a finality proof](bugs/loss-56-restored-finality-stays-incomplete.md) |
| loss-57 | fixed | [the index of pruned blocks was not copied once it had moved to the storage](bugs/loss-57-index-of-pruned-blocks-in-the-storage.md) |
| loss-58 | fixed | [a block that expired before its finality signatures never stored them](bugs/loss-58-blocks-expire-before-their-signatures.md) |
| loss-59 | fixed | [a delta lacked the asset balances that a replay had changed](bugs/loss-59-delta-lacks-replayed-balances.md) |
| loss-60 | fixed | [`history_url` in the topology had no effect, so a retention deleted the history](bugs/loss-60-history-url-of-the-topology-has-no-effect.md) |
| loss-61 | fixed | [a recovery dropped the blocks of a collected backup](bugs/loss-61-recovery-without-the-backups-history.md) |
| loss-62 | fixed | [a plan succeeded without the object storage](bugs/loss-62-plan-without-the-object-storage.md) |
| loss-63 | fixed | [after a recovery, one lost object made all earlier history unavailable](bugs/loss-63-lost-object-hides-the-earlier-history.md) |
| loss-64 | fixed | [objects that the storage had lost were never uploaded again, and nothing alerted](bugs/loss-64-lost-objects-are-not-uploaded-again.md) |
| loss-65 | fixed | [a change of `history_url` pruned the blocks that expired after the copy](bugs/loss-65-changed-url-prunes-blocks.md) |
| loss-66 | fixed | [replacing the producers in turn lost the preconfirmation proofs of expired blocks](bugs/loss-66-replacement-loses-preconfirmation-proofs.md) |
| loss-67 | fixed | [a temporary read error destroyed intact data](bugs/loss-67-read-error-taken-for-corruption.md) |
| loss-68 | fixed | [a recovery dropped the blocks beyond 1,000 after a lost object](bugs/loss-68-blocks-after-a-lost-object.md) |
| loss-69 | fixed | [full disks and a restart lost the proofs of preconfirmations](bugs/loss-69-full-disks-lose-certificates.md) |
| loss-70 | fixed | [a provisional receipt preceded the disk](bugs/loss-70-receipt-before-the-disk.md) |
| loss-71 | fixed | [a recovery dropped the blocks below the survivor's snapshot](bugs/loss-71-blocks-below-the-survivors-snapshot.md) |
| loss-72 | fixed | [a stored block hid the certificates that only the object storage had](bugs/loss-72-certificates-only-in-the-storage.md) |
| loss-73 | fixed | [a recovery assumed that the storage has every block below its snapshot](bugs/loss-73-recovery-assumes-a-complete-storage.md) |
| loss-74 | fixed | [moving the object storage lost preconfirmation proofs](bugs/loss-74-moved-storage-loses-proofs.md) |
| loss-75 | fixed | [with all producers lost, a recovery dropped a block that only the brokers had](bugs/loss-75-recovery-drops-a-block-of-the-brokers.md) |
| loss-76 | fixed | [activating protocol version 3 made the stored snapshots of df36867a unusable](bugs/loss-76-activation-discards-unsigned-snapshots.md) |
| loss-77 | fixed | [a replaced chain's snapshot hid the storage's blocks from a second recovery](bugs/loss-77-replaced-snapshot-hides-the-recovered-chain.md) |
| loss-78 | fixed | [a second recovery restored the replaced chain, and lost final blocks below `--accept-loss-after`](bugs/loss-78-recovery-restores-a-replaced-chain.md) |
| loss-79 | fixed | [a recovery counted a corrupt object as a stored block, and dropped the brokers' copy](bugs/loss-79-recovery-counts-a-corrupt-object.md) |
| loss-80 | fixed | [a replaced chain's snapshot hid the storage's blocks if the storage returned only after a second loss](bugs/loss-80-replaced-snapshot-after-an-outage.md) |
| security-1 | fixed | [one request ends any node](bugs/security-1-announced-length.md) |
| security-2 | fixed | [retired producer keys and one gateway could spend from any account](bugs/security-2-retired-keys.md) |
| security-3 | fixed | [brokers believed a key change that was never recorded](bugs/security-3-unrecorded-key-change.md) |
| security-4 | fixed | [a removal revoked nothing if the bundle had been moved](bugs/security-4-removal-without-bundle.md) |
| security-5 | fixed | [concurrent connections pass the rate limits](bugs/security-5-rate-limit-time.md) |
| security-6 | fixed | [`verify` passed a file that showed a false hash](bugs/security-6-repeated-keys.md) |
| security-7 | fixed | [one client's WebSockets lock out every wallet](bugs/security-7-client-share.md) |
| security-8 | fixed | [payments behind a nonce gap got other wallets refused](bugs/security-8-parked-payments.md) |
| security-9 | fixed | [a wiped broker acked before it had caught up](bugs/security-9-recovering-broker-acks.md) |
| security-10 | fixed | [one faulty gateway could delay a takeover, drop payments or get other gateways' clients refused](bugs/security-10-one-faulty-gateway.md) |
| security-11 | **open** | [two hashes can share one key of the pruned index](bugs/security-11-pruned-key-collision.md) |
| security-12 | fixed | [one slow client holds the whole response budget](bugs/security-12-shares-of-budgets.md) |
| security-13 | fixed | [two faulty gateways confirm a retired key](bugs/security-13-two-faulty-gateways.md) |
| security-14 | fixed | [copies of parked payments sustained an overload where CPU was short](bugs/security-14-parked-copies-sustain-overload.md) |
| security-15 | fixed | [one client fills the port with HTTP connections](bugs/security-15-one-client-fills-the-port.md) |
| security-16 | fixed | [brokers that have all missed a key change confirm the retired key](bugs/security-16-brokers-confirm-a-retired-key.md) |
| security-17 | fixed | [one gateway's reads of the log stopped preconfirmations](bugs/security-17-log-read-flood.md) |
| security-18 | fixed | [the survivor of two lost disks trusts two gateways](bugs/security-18-survivor-trusts-two-gateways.md) |
| security-19 | fixed | [a second key change by the runbook submitted the first one](bugs/security-19-second-key-change-submits-the-first.md) |
| security-20 | fixed | [a producer stored entries that a gateway had signed again with a retired key](bugs/security-20-entries-signed-again-with-a-retired-key.md) |
| security-21 | fixed | [anyone could read every payment](bugs/security-21-everything-was-public.md) |
| security-22 | fixed | [proof verifiers accepted retired keys, and wallets signed for any chain](bugs/security-22-retired-keys-and-chain-id.md) |
| security-23 | fixed | [any local user could call the admin port](bugs/security-23-admin-port.md) |
| security-24 | fixed | [three unsafe defaults of a deployment](bugs/security-24-unsafe-defaults.md) |
| security-25 | fixed | [an entry of a retired key could stop a broker](bugs/security-25-retired-key-stops-a-broker.md) |
| security-26 | fixed | [the recovery's plan took a fork that retired keys had certified](bugs/security-26-plan-takes-a-fork-of-retired-keys.md) |
| security-27 | fixed | [a flood of invalid tokens delayed every payment with a new token](bugs/security-27-invalid-tokens-delay-new-ones.md) |
| security-28 | fixed | [`eth_call` gave any balance to a caller without a token](bugs/security-28-call-shows-any-balance.md) |
| security-29 | fixed | [a public hash confirmed a guess of a private payment](bugs/security-29-unsigned-data-can-be-guessed.md) |
| security-30 | fixed | [whoever may take an account's money can read its balance without a trace](bugs/security-30-refusal-shows-a-balance.md) |
| security-31 | fixed | [a block of the object storage needed only a valid seal](bugs/security-31-storage-block-that-is-not-final.md) |
| security-32 | fixed | [the refusal of a `history_url` repeated its secret](bugs/security-32-secret-in-a-refused-url.md) |
| security-33 | fixed | [a height that was linked once vouched for any final block of that height](bugs/security-33-linked-height-vouches-for-another-block.md) |
| security-34 | fixed | [the time of an estimate showed another account's balance](bugs/security-34-time-of-a-failed-debit.md) |
| security-35 | fixed | [a result that the response budget refused kept its buffer](bugs/security-35-refused-results-keep-their-buffers.md) |
| security-36 | fixed | [the payee of a hold read the payer's balance](bugs/security-36-override-wraps-a-hidden-balance.md) |
| security-37 | fixed | [a status confirmed a guessed intent ID](bugs/security-37-status-confirms-a-guessed-intent.md) |
| security-38 | fixed | [one client took gigabytes of a node's memory](bugs/security-38-one-client-exhausts-memory.md) |
| security-39 | fixed | [`logs` subscriptions that match nothing stalled a node](bugs/security-39-logs-subscriptions-stall-a-node.md) |
| security-40 | fixed | [a verifier went on without the list of key changes](bugs/security-40-verifier-without-changes.md) |
| security-41 | fixed | [whoever could write the storage could hide a payment, or show a replaced block](bugs/security-41-writer-of-the-storage-edits-the-index.md) |
| security-42 | fixed | [a recovery continued from an unsigned snapshot of the object storage](bugs/security-42-unsigned-base-of-a-recovery.md) |
| security-43 | **open** | [a restore accepted altered accounts under a real seal](bugs/security-43-restore-of-altered-accounts.md) |
| security-44 | fixed | [a hold's ID that looked like an address disclosed the hold](bugs/security-44-hold-id-makes-a-party.md) |
| security-45 | fixed | [a revocation left the links between light gateways and replicas open](bugs/security-45-revoked-light-gateway-keeps-its-links.md) |
| security-47 | fixed | [a gateway could select the proven memo](bugs/security-47-gateway-selects-proven-memo.md) |
| security-48 | fixed | [`read_access = "private"` in the topology left gateways public, and `init sync` exited 0](bugs/security-48-topology-edit-misses-bundles.md) |
| crash-1 | fixed | [one batch of proofs takes a producer past 4 GiB](bugs/crash-1-block-loads.md) |
| crash-2 | fixed | [pings queue pongs without a bound](bugs/crash-2-pong-queue.md) |
| crash-3 | fixed | [a parameter is decoded at any size](bugs/crash-3-large-parameters.md) |
| crash-4 | fixed | [a listing loads 1,001 whole payments for a page of 4 MiB](bugs/crash-4-listing-memory.md) |
| crash-5 | fixed | [a reader that does not read holds a block for each subscription](bugs/crash-5-slow-catch-up.md) |
| crash-6 | fixed | [a stalled archive filled a follower's memory](bugs/crash-6-archive-queue.md) |
| crash-7 | fixed | [a producer panicked for a key that its file held](bugs/crash-7-key-loaded-too-late.md) |
| crash-8 | fixed | [a producer could not start after a second change had repaired its key](bugs/crash-8-start-after-key-repair.md) |
| crash-9 | fixed | [a distant producer never got its snapshot](bugs/crash-9-distant-snapshot.md) |
| crash-10 | fixed | [no quorum with one producer behind the retention and one down](bugs/crash-10-pruned-with-peer-down.md) |
| crash-11 | fixed | ["Two producers lost for good" never ended if the survivor was far behind](bugs/crash-11-survivor-behind.md) |
| crash-12 | fixed | [a bad sector in an entry segment stopped every start](bugs/crash-12-unreadable-segment.md) |
| crash-13 | fixed | [the heap's reservation becomes resident](bugs/crash-13-heap-reservation.md) |
| crash-14 | fixed | [a broker exited on an empty, full disk](bugs/crash-14-empty-full-disk.md) |
| crash-15 | fixed | [closing 40,000 subscriptions silences the other merchants](bugs/crash-15-closing-subscriptions.md) |
| crash-16 | fixed | [a backup waited for ever](bugs/crash-16-backup-timeout.md) |
| crash-17 | fixed | [a data race on a submitted list of payments](bugs/crash-17-submit-race.md) |
| crash-18 | fixed | [a lasting overload collapses if senders use several gateways (open)](bugs/crash-18-overload-with-several-gateways.md) |
| crash-19 | fixed | [three of five brokers were not enough after a full restart](bugs/crash-19-three-brokers-after-restart.md) |
| crash-20 | fixed | [a corrupt old block on each of two producers stopped finality](bugs/crash-20-corrupt-old-blocks.md) |
| crash-21 | fixed | [a node that returned after "Two producers lost for good" stopped the chain](bugs/crash-21-returning-node.md) |
| crash-22 | fixed | [readers that catch up together make their gateway stale](bugs/crash-22-herd-makes-gateway-stale.md) |
| crash-23 | fixed | [a backlog of independent retries never drained](bugs/crash-23-retries-out-of-phase.md) |
| crash-24 | fixed | [two restores within 17 minutes shared a generation](bugs/crash-24-two-restores-share-a-generation.md) |
| crash-25 | fixed | [after a restore, an old disk got a healthy producer flagged](bugs/crash-25-old-disk-flags-a-healthy-producer.md) |
| crash-26 | fixed | [batches of `eth_feeHistory` stop a producer's seals](bugs/crash-26-fee-history-stops-seals.md) |
| crash-27 | fixed | [small waiting requests and long errors count against no budget](bugs/crash-27-small-waiting-requests.md) |
| crash-28 | fixed | [a large filter silences other merchants](bugs/crash-28-large-filter-silences-merchants.md) |
| crash-29 | fixed | [an evicted payment counted as parked for 2 s](bugs/crash-29-eviction-counts-as-parked.md) |
| crash-30 | fixed | [one connection's large filters kept other merchants from subscribing](bugs/crash-30-large-filters-lock-out-merchants.md) |
| crash-31 | fixed | [pings, malformed messages and padded reads took no turn](bugs/crash-31-unpaced-input.md) |
| crash-32 | fixed | [floods of large messages or refused payments stall a node](bugs/crash-32-large-messages-and-refused-payments.md) |
| crash-33 | fixed | [a stalled backup kept a full disk full](bugs/crash-33-stalled-backup-keeps-the-disk-full.md) |
| crash-34 | fixed | [a flood of reads held every parse slot, and longer payments starved](bugs/crash-34-parse-slot-waits-for-read-turns.md) |
| crash-35 | fixed | [a bad sector ended a node at its start](bugs/crash-35-errors-of-a-bad-sector.md) |
| crash-36 | fixed | [a lookup by hash searches every index file](bugs/crash-36-lookups-grow-with-the-history.md) |
| crash-37 | fixed | [a broker that was fenced after the plan ended all preconfirmations](bugs/crash-37-late-fence-passes-the-plan.md) |
| crash-38 | fixed | [every producer crashed on the blocks that a plan had written](bugs/crash-38-restored-change-precedes-its-version.md) |
| crash-39 | fixed | [a long solo chain stalls a gateway when it becomes final](bugs/crash-39-long-solo-chain-stalls-a-gateway.md) |
| crash-40 | fixed | [a wrong final position stopped or hung a node](bugs/crash-40-wrong-final-position.md) |
| crash-41 | fixed | [an abandoned envelope that a client had sent again stopped its producer](bugs/crash-41-abandoned-envelope-in-the-buffer.md) |
| crash-42 | fixed | [subscriptions could use up a light gateway's connections](bugs/crash-42-subscriptions-exhaust-a-light-gateway.md) |
| crash-43 | fixed | [with an object storage, the local index files had no bound](bugs/crash-43-unbounded-index-files.md) |
| crash-44 | fixed | [the limit on wasted calls pauses honest senders](bugs/crash-44-honest-resends-paused.md) |
| crash-45 | fixed | [a flood that reconnects escapes the limit on wasted calls](bugs/crash-45-floods-that-reconnect.md) |
| crash-46 | fixed | [a light gateway sent a rejected payment again for ever](bugs/crash-46-light-gateway-resends-a-rejected-payment.md) |
| crash-47 | **open** | [an overload lowers the goodput and delays admitted calls](bugs/crash-47-overload-misses-its-targets.md) |
| crash-48 | fixed | [reads of expired blocks had no bound on their CPU time](bugs/crash-48-unbounded-reads-of-expired-blocks.md) |
| crash-49 | fixed | [each unknown hash costs requests to the object storage](bugs/crash-49-unknown-hashes-load-the-storage.md) |
| crash-50 | **open** | [a restored producer never started if its peers lacked the index of its block](bugs/crash-50-restored-producer-never-starts.md) |
| crash-51 | fixed | [the return to a solo chain collapsed the goodput at 1 Gbit/s](bugs/crash-51-resubmission-storm.md) |
| crash-52 | **open** | [one gateway's pause collapses an HTTP load behind HAProxy](bugs/crash-52-collapse-behind-haproxy.md) |
| crash-53 | fixed | [envelopes postponed snapshots, and disks outgrew their bounds](bugs/crash-53-envelopes-postpone-snapshots.md) |
| crash-54 | fixed | [each proof of an old payment downloaded its whole block](bugs/crash-54-proofs-download-whole-blocks.md) |
| promise-1 | fixed | [`unknown` for an accepted payment](bugs/promise-1-unknown-from-silence.md) |
| promise-2 | fixed | [a resend of an accepted payment got -32000](bugs/promise-2-resend-refused-as-invalid.md) |
| promise-3 | fixed | [a null transaction for an accepted payment](bugs/promise-3-null-transaction.md) |
| promise-4 | fixed | [a survivor voids what the log is delivering](bugs/promise-4-solo-during-download.md) |
| promise-5 | fixed | [a solo block contradicts a preconfirmation before its mark](bugs/promise-5-uncommitted-positions.md) |
| promise-6 | fixed | [a survivor that is n blocks behind voids n seconds late](bugs/promise-6-void-past-the-head.md) |
| promise-7 | fixed | [a producer that was far behind accepted a double spend](bugs/promise-7-far-behind-producer.md) |
| promise-8 | fixed | [an outcome took over 30 s although a quorum ran](bugs/promise-8-outcome-after-30-s.md) |
| promise-9 | limit | [the solo side's answers after another node said `final`](bugs/promise-9-answers-of-the-solo-side.md) |
| promise-10 | fixed | [`eth_blockNumber` went back between two gateways](bugs/promise-10-height-goes-back.md) |
| promise-11 | **open** | [the greatest height, and the views, stood still](bugs/promise-11-greatest-height.md) |
| promise-12 | fixed | [one fast clock dates all later blocks](bugs/promise-12-fast-clock.md) |
| promise-13 | fixed | [answers that came late](bugs/promise-13-slow-answers.md) |
| promise-14 | fixed | [a burst of large payments got small ones refused](bugs/promise-14-large-burst-refuses-small.md) |
| promise-15 | fixed | [one broker without its key delayed preconfirmations](bugs/promise-15-unsigned-acks.md) |
| promise-16 | fixed | [`pending` included payments that were not accepted](bugs/promise-16-pending-reads.md) |
| promise-17 | **open** | [a lone producer's first block, and unexplained gaps](bugs/promise-17-late-blocks.md) |
| promise-18 | fixed | [resubmission of a large abandoned chain rejected valid payments](bugs/promise-18-resubmission-rejects-valid-payments.md) |
| promise-19 | fixed | [a null transaction from a producer without a quorum](bugs/promise-19-null-transaction-without-a-quorum.md) |
| promise-20 | fixed | [brokers kept a key change that the chain had lost](bugs/promise-20-brokers-keep-a-lost-key-change.md) |
| promise-21 | fixed | [a slow log throttled large payments](bugs/promise-21-slow-log-throttles-large-payments.md) |
| promise-22 | fixed | [an invalid payment that was in flight at a takeover hung until its timeout](bugs/promise-22-verdict-after-a-takeover.md) |
| promise-23 | fixed | [brokers kept lost key changes of two producers](bugs/promise-23-two-lost-key-changes.md) |
| promise-24 | fixed | [`eth_blockNumber` went back on a gateway that takes payments](bugs/promise-24-height-goes-back-beside-sends.md) |
| promise-25 | fixed | [a healthy quorum of distant producers refused payments](bugs/promise-25-refusals-at-a-slow-handover.md) |
| promise-26 | fixed | [brokers kept a lost key change if another change followed it](bugs/promise-26-brokers-keep-lost-change.md) |
| promise-27 | fixed | [the burst of missing heights makes gateways stale](bugs/promise-27-burst-makes-gateways-stale.md) |
| promise-28 | fixed | [a restored chain recorded a cancelled change without its cancellation](bugs/promise-28-cancelled-change-returns.md) |
| promise-29 | fixed | [`eth_blockNumber` went back on one producer](bugs/promise-29-height-goes-back.md) |
| promise-30 | fixed | [a cancelled change was recorded, and its cancellation held back](bugs/promise-30-cancellation-held-back.md) |
| promise-31 | fixed | [a survivor that was far behind refused `zanzibar_getVoids`](bugs/promise-31-lagging-survivor-hides-voids.md) |
| promise-32 | fixed | [a survivor voided preconfirmations while it checked their senders](bugs/promise-32-sender-check-voids.md) |
| promise-33 | fixed | [`eth_blockNumber` went back between gateways in a burst of heights](bugs/promise-33-height-goes-back-in-a-burst.md) |
| promise-34 | fixed | [a payment got `nonce too low`, and then became final](bugs/promise-34-nonce-too-low-then-final.md) |
| promise-35 | fixed | [with the producers 130 ms apart, gateways stayed stale](bugs/promise-35-distant-producers-leave-gateways-stale.md) |
| promise-36 | fixed | [a distant producer never resubmitted its abandoned payments](bugs/promise-36-distant-producer-never-resubmits.md) |
| promise-37 | fixed | [a gateway with a slow link to the survivor showed no void mark](bugs/promise-37-slow-link-hides-voids.md) |
| promise-38 | **open** | [on very long links, reads and void marks are refused](bugs/promise-38-long-round-trips.md) |
| promise-39 | fixed | [with one producer down, a slow handover refused reads](bugs/promise-39-handover-during-a-barrier.md) |
| promise-40 | fixed | [a replaced producer sends the vote of a write in progress](bugs/promise-40-vote-of-a-replaced-producer.md) |
| promise-41 | fixed | [`latest` went back between gateways after a follower's brief cut](bugs/promise-41-height-goes-back-after-a-follower-seal.md) |
| promise-42 | fixed | [a producer with slow links keeps its turns](bugs/promise-42-slow-producer-keeps-its-turns.md) |
| promise-43 | fixed | [a pipelined sender starves after an outage or a burst](bugs/promise-43-pipelined-sender-starves.md) |
| promise-44 | fixed | [the bench blamed the cluster for its own stall](bugs/promise-44-stalled-observer.md) |
| promise-45 | fixed | [a plan built its void marks on a solo chain that the election ignores](bugs/promise-45-plan-keeps-a-misdated-solo-chain.md) |
| promise-46 | fixed | [after a takeover, a resend could take the route of the lost leader](bugs/promise-46-resend-through-the-lost-leader.md) |
| promise-47 | fixed | [a light gateway without the log showed preconfirmations](bugs/promise-47-light-gateway-shows-a-preconfirmation-without-the-log.md) |
| promise-48 | fixed | [two slow producers of five keep their turns](bugs/promise-48-two-slow-producers-excuse-each-other.md) |
| promise-49 | fixed | [producers that return from a partition stall the log](bugs/promise-49-returning-producers-stall-the-log.md) |
| promise-50 | fixed | [a leader of five that no gateway hears keeps the lead behind a faulty relay](bugs/promise-50-no-handover-behind-a-faulty-relay.md) |
| promise-51 | fixed | [a payment with other transfers at its promised slot counted as honored](bugs/promise-51-same-slot-other-transfers.md) |
| promise-52 | fixed | [a low block byte limit starved large envelopes](bugs/promise-52-low-block-limit-starves-large-calls.md) |
| promise-53 | fixed | [a late log got more batches, and stayed late](bugs/promise-53-late-log-gets-more-batches.md) |
| promise-54 | fixed | [a survivor's view waited for a seal that its sealer never finalized](bugs/promise-54-view-waits-for-a-seal-that-its-sealer-never-finalizes.md) |
| promise-55 | fixed | [a candidate waited 2 s for a voter whose disk hung](bugs/promise-55-candidate-waits-for-a-hung-voter.md) |
| promise-56 | fixed | [a starting producer with a slow disk opened a solo epoch in every step](bugs/promise-56-solo-epochs-of-a-slow-disk.md) |
| promise-57 | fixed | [a flood of new accounts starves the nonces 1 to 15](bugs/promise-57-low-nonces-starve.md) |
| promise-58 | fixed | [a claim of a dead leader delayed the takeover of five producers](bugs/promise-58-relay-of-a-dead-leader.md) |
| promise-59 | **open** | [slow survivors prolong the loss of two producers beyond 500 ms](bugs/promise-59-slow-survivors-prolong-a-takeover.md) |
| promise-60 | fixed | [late acks multiply the leader's outgoing traffic](bugs/promise-60-late-acks-multiply-leader-egress.md) |
| promise-61 | **open** | [heartbeats of a gateway that lacks CPU time are late](bugs/promise-61-late-heartbeats.md) |
| promise-62 | fixed | [with five producers, one cut link stopped finality](bugs/promise-62-solo-leader-without-a-quorum.md) |
| promise-63 | fixed | [the leader kept handing over to a producer that reached no quorum](bugs/promise-63-handover-without-a-quorum.md) |
| promise-64 | fixed | [holds that expired together starved payments](bugs/promise-64-expiries-starve-payments.md) |
| promise-65 | fixed | [a burst of large payments stopped finality on slow links](bugs/promise-65-burst-stops-finality.md) |
| promise-66 | fixed | [returning producers could not rejoin a solo chain on slow links](bugs/promise-66-solo-chain-never-merges.md) |
| promise-67 | fixed | [a slow step postponed the seal deadline, and some steps had no bound](bugs/promise-67-long-steps.md) |
| promise-68 | **open** | [a large abandoned backlog gets its outcomes after more than 30 s](bugs/promise-68-abandoned-backlog.md) |
| promise-69 | fixed | [one payment could pay for the expiry keys of a whole abandoned chain](bugs/promise-69-stale-expiry-keys.md) |
| promise-70 | fixed | [a survivor went solo while the log was delivering committed entries](bugs/promise-70-survivor-leaves-a-delivering-log.md) |
| promise-71 | **open** | [a backlog of large payments drains slowly](bugs/promise-71-slow-drain-of-large-payments.md) |
| promise-72 | **open** | [a log that became slow starved the large payments](bugs/promise-72-slow-log-starves-large-payments.md) |
| promise-73 | fixed | [a follower that resumed from a pause under 1 s voided preconfirmations that the log held](bugs/promise-73-short-pause.md) |
| promise-74 | **open** | [the backlog of a slowdown of the links outlasts it by over 5 s](bugs/promise-74-backlog-outlasts-a-slowdown.md) |
| api-1 | fixed | [a final receipt has the wrong fee](bugs/api-1-fee-of-solo-fork.md) |
| api-2 | fixed | [-32005 for good after the retention was raised or removed](bugs/api-2-retention-removed.md) |
| api-3 | fixed | [a loading gateway quotes the genesis fee](bugs/api-3-fee-while-loading.md) |
| api-4 | fixed | [the pending block has the previous fee](bugs/api-4-pending-block-fee.md) |
| api-5 | fixed | [newHeads on a loading gateway sends old headers](bugs/api-5-old-heads.md) |
| api-6 | fixed | [newHeads is out of order, or skips headers](bugs/api-6-head-order.md) |
| api-7 | fixed | [a valid `/provisional` cursor gets `chain replaced`](bugs/api-7-cursor-without-anchor.md) |
| api-8 | fixed | [a resumed subscriber waits for the height of an abandoned solo chain](bugs/api-8-void-waits-for-solo-height.md) |
| api-9 | fixed | [a producer said "pruned" while its peers retained the block](bugs/api-9-pruned-while-peer-retains.md) |
| api-10 | fixed | [sends answered 1.5 s after their timeout](bugs/api-10-send-timeout.md) |
| api-11 | fixed | [a resend ended with the timeout of the first call](bugs/api-11-joined-call.md) |
| api-12 | fixed | [a response that is read at 20 KB/s is closed](bugs/api-12-slow-response.md) |
| api-13 | fixed | [some cursors resumed silently on a restored chain](bugs/api-13-cursors-after-restore.md) |
| api-14 | **open** | [a merchant that resumes on another gateway misses a payment's `void` event](bugs/api-14-void-after-resume.md) |
| api-15 | fixed | [`zanzibar_getVoids` was refused under faults](bugs/api-15-voids-refused.md) |
| api-16 | fixed | [sends got no answer when their node stopped](bugs/api-16-sends-unanswered-at-a-stop.md) |
| api-17 | fixed | [a listing that starts at a tag skips payments](bugs/api-17-listing-from-a-tag.md) |
| api-18 | fixed | [a listing at /provisional omits final payments](bugs/api-18-listing-at-provisional.md) |
| api-19 | fixed | [a small payment overtook the large one that funds it](bugs/api-19-small-payment-overtakes-its-funding.md) |
| api-20 | fixed | [error 6 for a valid payment, from a producer that had just resumed](bugs/api-20-outdated-refusal.md) |
| api-21 | fixed | [a resend got the refusal of an earlier copy, and then executed](bugs/api-21-refusal-of-an-earlier-copy.md) |
| api-22 | fixed | [a shorter call that joined a parked payment got -32002 instead of error 6](bugs/api-22-shorter-joined-call.md) |
| api-23 | fixed | [the cursor of an empty page skipped payments after a restore](bugs/api-23-cursor-of-an-empty-page.md) |
| api-24 | fixed | [with a retention and one producer down, an old listing cursor got -32005](bugs/api-24-old-cursor-with-a-producer-down.md) |
| api-25 | fixed | [`zanzibar_getPreconfirmation` gave null where the certificate was pruned](bugs/api-25-null-for-a-pruned-certificate.md) |
| api-26 | fixed | [a read that named a pruned block got -32005 while a producer was down](bugs/api-26-pruned-condition-with-a-producer-down.md) |
| api-27 | fixed | [`newHeads` on a lagging survivor sent old headers](bugs/api-27-old-heads-on-a-lagging-survivor.md) |
| api-28 | fixed | [options beside `requireFinalBlock` are dropped](bugs/api-28-condition-drops-options.md) |
| api-29 | fixed | [`pending` omitted accepted payments](bugs/api-29-pending-omits-accepted-payments.md) |
| api-30 | fixed | [an estimate approved a transfer that could not pay its fee](bugs/api-30-estimate-ignores-the-fee.md) |
| api-31 | fixed | [stock clients did not read their own writes](bugs/api-31-stock-clients-read-latest.md) |
| api-32 | fixed | [ordinary HTTP from proxies was refused](bugs/api-32-http-from-proxies.md) |
| api-33 | fixed | [a sender's token gets no reason of a rejection](bugs/api-33-sender-gets-no-reason.md) |
| api-34 | fixed | [the stale mark begins late](bugs/api-34-stale-mark-begins-late.md) |
| api-35 | fixed | [a rejected payment could execute with another fee payer](bugs/api-35-rejected-intent-executes.md) |
| api-36 | fixed | [a phone that resumed briefly never got a checkpoint](bugs/api-36-resumed-phone-gets-no-checkpoint.md) |
| api-37 | fixed | [a full port closed the connection of a delayed poll](bugs/api-37-waiting-poll-loses-its-connection.md) |
| api-38 | fixed | ["insufficient funds" for a payment that passed its shed funding](bugs/api-38-shed-funding-payment.md) |
| api-39 | fixed | [a page of old payments outlasted every attempt of the SDK](bugs/api-39-listing-outlasts-the-timeout.md) |
| api-40 | fixed | [`transferWithMemo` in a transaction of type 0 to 2 recorded the signature as its memo](bugs/api-40-signature-recorded-as-memo.md) |
| api-41 | fixed | [a `logs` subscription omitted blocks](bugs/api-41-logs-subscription-skips-blocks.md) |
| api-42 | fixed | [a status mixed two views](bugs/api-42-status-mixes-two-views.md) |
| api-43 | fixed | [a small payment passed the large envelope that it needed](bugs/api-43-small-payment-passes-its-envelope.md) |
| api-44 | fixed | [a receiver got 4100 for its own payment](bugs/api-44-party-refused-without-effects.md) |
| api-45 | fixed | [a claim that should be ignored invalidated a token](bugs/api-45-ignored-claim-invalidates-a-token.md) |
| api-46 | fixed | [a gateway two hops from the leader refused payments, and a light one waited twice](bugs/api-46-gateway-two-hops-from-the-leader.md) |
| api-47 | fixed | [the intent ID of a rejected envelope never read `rejected`](bugs/api-47-rejected-intent-never-reads-rejected.md) |
| api-48 | **open** | [a voided expiry of a hold can stay `void` for ever](bugs/api-48-voided-expiry-stays-void.md) |
| api-49 | fixed | [a redacted refusal of a sponsor's signature read as permanent](bugs/api-49-redaction-makes-a-refusal-permanent.md) |
| api-50 | fixed | [an intent ID served as a second transaction hash](bugs/api-50-intent-id-is-a-second-hash.md) |
| api-51 | fixed | [the payer of a hold read its capture as a payment to itself](bugs/api-51-capture-reads-as-income.md) |
| api-53 | **open** | [a later payment passed a small one that waited for a large one](bugs/api-53-later-payment-passes-a-waiting-one.md) |
| api-54 | fixed | [a gateway of df36867a missed the logs of a numeric hold ID](bugs/api-54-old-gateway-misses-hold-logs.md) |
| api-55 | fixed | [a crowded response budget was exceeded, and closed a client that read](bugs/api-55-crowded-response-budget.md) |
| api-56 | fixed | [during a flood, honest payments out of nonce order waited 2 to 4 s or were refused](bugs/api-56-flood-probe-holds-its-predecessor.md) |
| client-1 | fixed | [payouts were paid up to five times behind a balancer](bugs/client-1-payouts-frozen-gateway.md) |
| client-2 | fixed | [a client that outlived a restore reported a lost payout as paid](bugs/client-2-cache-after-restore.md) |
| client-3 | fixed | [the till skipped a paid sale for good](bugs/client-3-till-skips-sale.md) |
| client-4 | fixed | [ethers threw -32005 for a payment that executed](bugs/client-4-height-beside-a-send.md) |
| client-5 | fixed | [a refusal overrode an attempt that later executed](bugs/client-5-refusal-after-open-attempt.md) |
| client-6 | fixed | [`verify --outcome` voided an honored preconfirmation](bugs/client-6-outcome-of-two-nodes.md) |
| client-7 | fixed | [a CSV file lost rows, or digits of an amount](bugs/client-7-csv-quotes.md) |
| client-8 | fixed | [ethers' `wait()` threw for a final payment](bugs/client-8-wait-with-one-producer.md) |
| client-9 | fixed | [the till booked an unproven amount](bugs/client-9-till-unproven-amount.md) |
| client-10 | fixed | [the TypeScript package crashed or hung on Node.js 22 and 24](bugs/client-10-node-22.md) |
| client-11 | fixed | [the audit passed a stale gateway's prefix](bugs/client-11-stale-audit.md) |
| client-12 | fixed | [the SDK could not pay a raised fee over a slow link](bugs/client-12-slow-gas-price.md) |
| client-13 | fixed | [the SDK retried on a dead HTTP/2 connection](bugs/client-13-dead-http2.md) |
| client-14 | fixed | [a follower ended at a producer's URL](bugs/client-14-follower-producer-url.md) |
| client-15 | fixed | [payouts paid nobody under a low `max_batch_calls`](bugs/client-15-batch-limit.md) |
| client-16 | fixed | [a sorted payroll could not resume](bugs/client-16-sorted-payroll.md) |
| client-17 | fixed | [`ProvePayment` returned no memo](bugs/client-17-proven-memo.md) |
| client-18 | fixed | [TypeScript events lacked `memo` and `blockTimestamp`](bugs/client-18-typescript-memo.md) |
| client-19 | fixed | [a statement failed with a retention and one producer down](bugs/client-19-statement-with-producer-down.md) |
| client-20 | fixed | [an older copy of the payout journal paid people twice](bugs/client-20-older-journal.md) |
| client-21 | fixed | [a leading zero made a flag octal](bugs/client-21-octal-flags.md) |
| client-22 | fixed | [a wallet resolved one refusal every 2 to 3 s](bugs/client-22-serial-refusals.md) |
| client-23 | fixed | [calls with deadlines below 4 s never left a paused gateway](bugs/client-23-short-deadline.md) |
| client-24 | fixed | [one large memo blocked a feed for good on a slow link](bugs/client-24-large-memo.md) |
| client-25 | fixed | [after a restore, an evicted final status became `unknown`](bugs/client-25-evicted-status.md) |
| client-26 | fixed | [after a small raise of the fee, payouts advanced by one in 2 s](bugs/client-26-small-raise.md) |
| client-27 | fixed | [payouts were signed without the funds](bugs/client-27-funds-check.md) |
| client-28 | fixed | [with blocks of 100 ms, followers left a healthy gateway](bugs/client-28-short-blocks.md) |
| client-29 | fixed | [commands with --dir cannot reach a node that has rpc_tls](bugs/client-29-dir-with-tls.md) |
| client-30 | fixed | [two copies of a payout journal that ran at the same time paid twice](bugs/client-30-concurrent-copies.md) |
| client-31 | fixed | [a balancer that splits batches defeated the final view](bugs/client-31-split-batches.md) |
| client-32 | fixed | [an older journal reported an unpaid payout as paid](bugs/client-32-payment-of-another-id.md) |
| client-33 | fixed | [with a retention and one producer down, a stored journal paid nothing](bugs/client-33-payouts-with-producer-down.md) |
| client-34 | fixed | [an older copy of a journal without a tag still paid twice](bugs/client-34-untagged-journal.md) |
| client-35 | fixed | [a final view starved under a low read limit](bugs/client-35-view-under-read-limit.md) |
| client-36 | fixed | [the SDK of d2651fa added untagged payments to a tagged journal](bugs/client-36-older-sdk-on-a-tagged-journal.md) |
| client-37 | fixed | [payouts and statements still starved under the read limit](bugs/client-37-view-beside-other-reads.md) |
| client-38 | fixed | [a large chunked response never arrived over a slow link](bugs/client-38-chunked-response-on-a-slow-link.md) |
| client-39 | fixed | [a latency spike made ethers throw for payments that became final](bugs/client-39-latency-spike.md) |
| client-40 | fixed | [cast could not decode the reserving payment of a payout run](bugs/client-40-reserving-tip-over-128-bits.md) |
| client-41 | fixed | [the SDK starved under the read limit of nodes of d2651fa](bugs/client-41-read-limit-of-an-earlier-release.md) |
| client-42 | fixed | [after a restore, a payout run spent nonces that no copy had reserved](bugs/client-42-nonces-spent-after-a-restore.md) |
| client-43 | fixed | [after a restore, a journal begun by d2651fa spent the nonces of lost payments](bugs/client-43-untagged-journal-spends-lost-nonces.md) |
| client-44 | fixed | [after a restore, a journal and its backup both paid a row](bugs/client-44-older-copy-after-a-restore.md) |
| client-45 | fixed | [after a restore, an added row took the nonce of a lost payment](bugs/client-45-added-row-takes-a-lost-nonce.md) |
| client-46 | fixed | [under a read limit, ethers threw -32005 for payments that executed](bugs/client-46-height-under-the-read-limit.md) |
| client-47 | fixed | [the wallet example reported "not taken" for a payment that executed](bugs/client-47-wallet-example-hides-a-send.md) |
| client-48 | fixed | [the payroll example took a key with a line end for another key](bugs/client-48-key-with-whitespace.md) |
| client-49 | fixed | [behind a balancer, ethers throws -32005 for a payment that executes](bugs/client-49-cached-height-behind-a-balancer.md) |
| client-50 | fixed | [under `max_waiting_payments`, ethers threw -32005 for payments that executed](bugs/client-50-height-under-the-payment-limit.md) |
| client-51 | fixed | [after a restore, a journal of version 1 or 2 and its backup still both paid a row](bugs/client-51-earlier-journal-after-a-restore.md) |
| client-52 | fixed | [`verify --outcome` passed a finality proof that a restore had lost](bugs/client-52-lost-finality-proof.md) |
| client-53 | fixed | [with a retention and one producer down, `RunPayouts` waited for ever](bugs/client-53-journal-block-out-of-reach.md) |
| client-54 | fixed | [after a restore, two copies that ran at once paid one row twice](bugs/client-54-concurrent-copies-after-a-restore.md) |
| client-55 | fixed | [a graceful stop cancelled the height beside a send](bugs/client-55-stop-cancels-the-height.md) |
| client-56 | fixed | [the budget of small requests refused the height beside a send](bugs/client-56-height-under-the-byte-limit.md) |
| client-57 | fixed | [a stop during a brief outage gave -32005 to the height beside a send](bugs/client-57-stop-cancels-a-delayed-height.md) |
| client-58 | fixed | [one connection's heights took all of `max_waiting_reads`](bugs/client-58-paired-heights-take-all-reads.md) |
| client-59 | fixed | [the till could forget a released sale after a power loss](bugs/client-59-till-syncs-no-directory.md) |
| client-60 | fixed | [a stop left the height unanswered over WebSocket](bugs/client-60-stop-leaves-a-websocket-read-unanswered.md) |
| client-61 | fixed | [at its first start, the till missed sales that were paid while it connected](bugs/client-61-till-misses-sales-while-it-connects.md) |
| client-62 | fixed | [two copies of the till released nearly every sale twice](bugs/client-62-two-tills-release-twice.md) |
| client-63 | fixed | [the till recorded sales that it had not reported](bugs/client-63-till-loses-sales-with-its-output.md) |
| client-64 | fixed | [the till of the TypeScript page released its last sales again at each resume](bugs/client-64-documented-till-repeats-sales.md) |
| client-65 | fixed | [a killed payroll that had paid everyone was told to pay the rest](bugs/client-65-paid-payroll-is-told-to-pay-the-rest.md) |
| client-66 | fixed | [the wallet example reported a rejected payment as final](bugs/client-66-wallet-example-reports-a-rejected-payment.md) |
| client-67 | fixed | [after a restore with a retention, the payroll reported lost salaries as paid](bugs/client-67-lost-salaries-read-as-paid.md) |
| client-68 | fixed | [an older copy of a journal listed paid salaries as not final](bugs/client-68-paid-salaries-read-as-not-final.md) |
| client-69 | fixed | [the till of the TypeScript page lost sales when its output failed](bugs/client-69-documented-till-loses-sales-with-its-output.md) |
| client-70 | fixed | [a payer who followed "pay it with a new journal" could pay twice](bugs/client-70-advice-of-a-new-journal-pays-twice.md) |
| client-71 | fixed | [separate purchases got a success each, and one was paid](bugs/client-71-separate-purchases-collapse.md) |
| client-72 | fixed | [the advice of an older journal paid twice](bugs/client-72-pruned-reservation.md) |
| client-73 | fixed | [the CSV reader guessed from the look of a cell](bugs/client-73-csv-readings.md) |
| client-74 | fixed | [viem threw for a payment that became final](bugs/client-74-viem-downloads-blocks.md) |
| client-75 | fixed | [valid CSV files from spreadsheets were refused](bugs/client-73-csv-readings.md) |
| client-76 | fixed | [the payroll dropped memos, and the tills sold for 0](bugs/client-76-examples.md) |
| client-77 | fixed | [a token with a numeric "sub" was refused](bugs/client-77-numeric-subject-refused.md) |
| client-78 | fixed | [a wait failed plainly when the token's key was removed](bugs/client-78-poll-with-a-removed-key.md) |
| client-79 | fixed | [after a large block, a stall ended waits on a WebSocket](bugs/client-79-websocket-wait-ends-after-a-large-block.md) |
| client-80 | fixed | [a login service that hung stopped the Go SDK's payments](bugs/client-80-login-service-that-hangs.md) |
| client-81 | fixed | [a redacted refusal lost the base fee](bugs/client-81-redacted-fee-refusal.md) |
| client-82 | fixed | [equal purchases that waited for a takeover all succeeded](bugs/client-82-copies-during-a-takeover.md) |
| client-83 | fixed | [a paused gateway behind a balancer made viem pay twice](bugs/client-83-paused-gateway-behind-a-balancer.md) |
| client-84 | fixed | [one user's `verify` broke the proof verifiers of the others](bugs/client-84-unreadable-list-of-changes.md) |
| client-85 | fixed | [the only call for a payment got `already known`](bugs/client-85-only-call-is-a-repeat.md) |
| client-86 | fixed | [a node that lags marks no repeat of `eth_sendRawTransactionSync`](bugs/client-86-lagging-node-marks-no-repeat.md) |
| client-87 | fixed | [the only `eth_sendRawTransactionSync` for a payment got `duplicate`](bugs/client-87-displaced-call-is-a-duplicate.md) |
| client-88 | fixed | [with the log down, a light gateway refused a payment that had overtaken its funding](bugs/client-88-light-gateway-refuses-an-overtaking-payment.md) |
| client-89 | fixed | [two copies of the oldest payout journals could pay twice](bugs/client-89-untagged-copies-on-two-nonce-keys.md) |
| client-90 | fixed | [every call for a delegated payment was marked as a repeat](bugs/client-90-delegated-payment-has-no-original.md) |
| client-91 | fixed | [# client-91 and client-107: a declined payment executed, and a provisional one counted as paid](bugs/client-91-declined-payment-executes.md) |
| client-92 | fixed | [a light gateway's retry made a client pay twice](bugs/client-92-own-attempt-marked-as-repeat.md) |
| client-93 | fixed | [one payment bought five orders](bugs/client-93-one-payment-for-many-orders.md) |
| client-94 | fixed | [default ethers delivered each deposit up to four times](bugs/client-94-ethers-repeats-deposits.md) |
| client-95 | fixed | [# client-95, client-110 and client-111: a missing asset or receiver selected a default](bugs/client-95-ignored-asset.md) |
| client-96 | fixed | [the receipt of a pruned envelope had a hash that never executed](bugs/client-96-pruned-receipt-hash.md) |
| client-97 | fixed | [# client-97 and client-109: viem's nonceManager blocked a key, or was bypassed](bugs/client-97-nonce-manager-gap.md) |
| client-98 | fixed | [one frozen receiver blocked a payroll for good](bugs/client-98-refused-receiver-blocks-payouts.md) |
| client-99 | fixed | [with a retention, both exports stopped after a recovery](bugs/client-99-export-stops-after-recovery.md) |
| client-100 | fixed | [one large memo stopped a shop's webhooks](bugs/client-100-one-message-stops-webhooks.md) |
| client-101 | fixed | [# client-101 and client-106: an envelope's nonce stopped indexers, and looked like a replacement](bugs/client-101-expiring-nonce-stops-indexer.md) |
| client-102 | fixed | [whitespace after WebAuthn client data made a block unreadable for viem](bugs/client-102-webauthn-whitespace.md) |
| client-103 | fixed | [the PostgreSQL export failed in ordinary setups](bugs/client-103-postgres-setups.md) |
| client-104 | fixed | [byte order marks, a numeric nonce key and the longest expiry](bugs/client-104-byte-order-marks.md) |
| client-105 | fixed | [two wrong answers after a restore](bugs/client-105-after-a-restore.md) |
| client-106 | fixed | [an envelope's nonce looked like a replacement](bugs/client-106-nonce-looks-like-replacement.md) |
| client-107 | fixed | [a provisional receipt counted as paid](bugs/client-107-provisional-counted-as-paid.md) |
| client-108 | fixed | [a balancer's retry made the only send fail as a repeat](bugs/client-108-balancer-retry-fails-as-a-repeat.md) |
| client-109 | fixed | [concurrent payments with a long validity got expiring nonces](bugs/client-109-long-validity-gets-expiring-nonce.md) |
| client-110 | fixed | [an envelope without a receiver burnt its value](bugs/client-110-envelope-without-receiver.md) |
| client-111 | fixed | [an empty --asset paid the native asset](bugs/client-111-empty-asset-flag.md) |
| client-112 | fixed | [nginx's fallback waited 35 s at a gateway that hung](bugs/client-112-nginx-fallback-waits-on-hung-gateway.md) |
| client-113 | fixed | [rejected payouts were paid one in each block](bugs/client-113-one-payout-per-block.md) |
| client-114 | fixed | [a till released the goods twice for one sponsored payment](bugs/client-114-till-releases-twice.md) |
| client-115 | fixed | [webhooks arrived out of order after an outage with status 502](bugs/client-115-outage-reorders-webhooks.md) |
| client-116 | fixed | [an upgrade changed the webhook ID of a capture, and had no way back](bugs/client-116-webhook-id-changes-with-upgrade.md) |
| client-117 | fixed | [the PostgreSQL exporter stopped the logical replication of its database](bugs/client-117-memo-column-stops-replication.md) |
| client-118 | fixed | [after an upgrade of the nodes, anyone could stop a till of df36867a](bugs/client-118-released-till-stops.md) |
| client-119 | fixed | [sendPayment cancelled a payment whose validAfter was now](bugs/client-119-valid-after-is-cancelled.md) |
| client-120 | **open** | [an ethers listener missed every deposit after a restart of the producers](bugs/client-120-filter-ends-at-a-restart.md) |
| client-121 | fixed | [listeners behind a balancer lost deposits when all gateways were killed](bugs/client-121-filter-loses-logs-behind-a-balancer.md) |
| client-122 | fixed | [a light gateway without the producers repeated the same logs at every poll](bugs/client-122-light-gateway-repeats-logs.md) |
| client-123 | fixed | [a filter that was installed without a quorum replayed its history after a restart](bugs/client-123-filter-replays-its-history.md) |
| client-124 | **open** | [a cut of one gateway made listeners get deposits twice](bugs/client-124-failed-cursor-write-repeats-logs.md) |
| client-125 | **open** | [before protocol version 3, the webhook ID of a capture does not follow its transfers](bugs/client-125-webhook-id-before-activation.md) |
| client-126 | fixed | [a delegated payment was sequenced with its delegate's origin](bugs/client-126-delegated-origin-lost.md) |
| client-127 | fixed | [with 500 listeners at a light gateway, some got no deposit](bugs/client-127-quorum-checks-starve-listeners.md) |
| ops-1 | fixed | [a broker without its key showed as healthy](bugs/ops-1-broker-without-key-is-healthy.md) |
| ops-2 | fixed | [nodes that were cut off counted toward their quorum](bugs/ops-2-cut-off-nodes-count.md) |
| ops-3 | fixed | [a deleted directory of the archive was never created again](bugs/ops-3-deleted-directory.md) |
| ops-4 | fixed | [a broker took 305 MiB of disk at 300 payments/s](bugs/ops-4-broker-disk-at-low-rate.md) |
| ops-5 | fixed | [no procedure for an upgrade that changes the messages](bugs/ops-5-upgrade-procedure.md) |
| ops-6 | fixed | [the status page says false things](bugs/ops-6-status-page.md) |
| ops-7 | fixed | [a producer that could not vote for a full disk was ready](bugs/ops-7-full-disk-producer-is-ready.md) |
| ops-8 | fixed | [two failures of deploy/functions.sh](bugs/ops-8-deploy-functions.md) |
| ops-9 | fixed | [a backup hung while the producer's disk was full](bugs/ops-9-backup-on-full-disk.md) |
| ops-10 | fixed | [`change propose` took a fee account that nobody owns](bugs/ops-10-unowned-fee-account.md) |
| ops-11 | fixed | [brokers dropped every append and reported themselves healthy](bugs/ops-11-unconfirmed-broker-is-ready.md) |
| ops-12 | fixed | [devnets and tests left vote notes in /dev/shm](bugs/ops-12-vote-notes-left-behind.md) |
| ops-13 | fixed | [after a trial start, `prepare-first-start` succeeded and no block became final](bugs/ops-13-first-start-after-a-trial.md) |
| ops-14 | fixed | ["Two producers lost for good" did not say to start the brokers](bugs/ops-14-two-lost-with-brokers-down.md) |
| ops-15 | fixed | [after a first start on a full disk, d2651fa still deleted the index files](bugs/ops-15-full-disk-skips-the-directory-version.md) |
| ops-16 | fixed | [a refused command locked d2651fa out of its directory](bugs/ops-16-refused-command-raises-the-version.md) |
| ops-17 | fixed | [a gateway that had missed a cancellation recorded the cancelled change again](bugs/ops-17-gateway-missed-a-cancellation.md) |
| ops-18 | fixed | [a refused command locked d2651fa out of an empty directory](bugs/ops-18-empty-directory-gets-the-new-version.md) |
| ops-19 | fixed | [the runbook said that a node retries all writes to its archive](bugs/ops-19-runbook-overstates-retries.md) |
| ops-20 | fixed | [a backup succeeded while a replaced disk still copied its proofs](bugs/ops-20-backup-during-the-proof-copy.md) |
| ops-21 | fixed | [changing a producer's host left the verifiers on the old one](bugs/ops-21-host-change-skips-verifiers.md) |
| ops-22 | fixed | [ZanzibarGatewayFrozen went pending on a healthy gateway](bugs/ops-22-frozen-alert-with-long-blocks.md) |
| ops-23 | fixed | [the upgrade stops a cluster whose TLS keys are ECDSA or RSA](bugs/ops-23-upgrade-refuses-tls-keys.md) |
| ops-24 | fixed | [`under_replicated_blocks` missed the oldest blocks, and never cleared for an old gap](bugs/ops-24-under-replicated-count.md) |
| ops-25 | fixed | [an added verifier was missing from `nodes.txt`](bugs/ops-25-verifier-missing-from-the-node-list.md) |
| ops-26 | fixed | [the status page was green while every gateway failed `/readyz`](bugs/ops-26-status-page-ignores-readiness.md) |
| ops-27 | fixed | [corruption that a read found first raised no alert](bugs/ops-27-corruption-found-by-a-read.md) |
| ops-28 | fixed | [the upgrade step that revokes a removed gateway ran with the old program](bugs/ops-28-upgrade-step-runs-the-old-program.md) |
| ops-29 | fixed | [`install_file` synced nothing](bugs/ops-29-install-file-syncs-nothing.md) |
| ops-30 | fixed | ["Two producers lost for good" waited for blocks that no node could supply](bugs/ops-30-step-waits-for-blocks-that-nobody-supplies.md) |
| ops-31 | fixed | [a rolling restart failed payments behind a balancer](bugs/ops-31-restart-behind-a-balancer.md) |
| ops-32 | fixed | [a failed renewal of a certificate was silent](bugs/ops-32-discarded-errors.md) |
| ops-33 | fixed | [five faults of the status page](bugs/ops-33-status-page.md) |
| ops-34 | fixed | [false statements in the manual](bugs/ops-34-false-statements.md) |
| ops-35 | fixed | [set-access lost a bundle's fields, or stopped halfway](bugs/ops-35-set-access-loses-edits.md) |
| ops-36 | fixed | [a backup failed if the node's certificate was damaged](bugs/ops-36-backup-needs-the-certificate.md) |
| ops-37 | fixed | [a failed upgrade blocked its repetition and the way back](bugs/ops-37-failed-upgrade-blocks-the-way-back.md) |
| ops-38 | fixed | [the way back was allowed past a pending activation](bugs/ops-38-way-back-past-a-pending-activation.md) |
| ops-39 | fixed | [the placement took a light gateway for one with a ledger](bugs/ops-39-placement-ignores-light-gateways.md) |
| ops-40 | fixed | [a proxy's 404 counted as a lost object, and a foreign file as corruption](bugs/ops-40-answers-that-are-not-the-storages.md) |
| ops-41 | fixed | [a corrupt object of an expired block delays a replacement](bugs/ops-41-corrupt-object-delays-a-replacement.md) |
| ops-42 | fixed | [an upload during a read counted as a lost object](bugs/ops-42-concurrent-upload-counts-as-a-loss.md) |
| ops-43 | fixed | [an earlier release on a gateway waited for ever after an activation](bugs/ops-43-old-gateway-waits-for-ever.md) |
| ops-44 | fixed | [the last preconfirming gateway failed its readiness check](bugs/ops-44-last-preconfirming-gateway-fails-readiness.md) |
| ops-45 | fixed | [with a long block interval, a paced block counted as a stalled archive](bugs/ops-45-paced-block-counts-as-a-stall.md) |
| ops-46 | fixed | [an upgrade went on after a broker or a gateway was lost](bugs/ops-46-upgrade-misses-lost-nodes.md) |
| ops-47 | fixed | [a gateway that stayed behind never opened its port](bugs/ops-47-gateway-behind-never-opens-its-port.md) |
| ops-48 | fixed | [a full stop installed a program without the chain's protocol version](bugs/ops-48-full-stop-skips-the-version-check.md) |
| ops-49 | fixed | [the status page looked up payments and addresses on light gateways](bugs/ops-49-lookups-on-light-gateways.md) |
| ops-50 | fixed | [a rolling upgrade paused preconfirmations for over 300 ms](bugs/ops-50-upgrade-pause-on-a-busy-machine.md) |
| ops-51 | fixed | [a doubled slash in `history_url` made every listing empty](bugs/ops-51-doubled-slash-empties-listings.md) |
| ops-52 | fixed | [one 503 ended an audit or a restore, and restarted a whole upload](bugs/ops-52-one-s3-error-ends-a-command.md) |
| ops-53 | fixed | [uploads had no checksum, which a bucket with Object Lock requires](bugs/ops-53-uploads-have-no-checksum.md) |
| ops-54 | fixed | [a light gateway without a replica blamed the quorum](bugs/ops-54-light-gateway-blames-the-quorum.md) |
| ops-55 | fixed | [full disks refused every payment, and every status said healthy](bugs/ops-55-full-disks-reported-healthy.md) |
| ops-56 | fixed | [a full stop for a configuration that the new program refused](bugs/ops-56-full-stop-with-invalid-configuration.md) |
| ops-57 | fixed | [on a shared host, a dead node was reported ready](bugs/ops-57-readiness-of-another-node.md) |
| ops-58 | fixed | [`restart_nodes` installed a program that could not join](bugs/ops-58-restart-with-incompatible-program.md) |
| ops-59 | fixed | [the status page's lookup hid assets, hung, and showed payments without a token](bugs/ops-59-lookup-without-assets.md) |
| ops-60 | fixed | [steps of the manual failed as typed](bugs/ops-60-manual-steps-that-fail.md) |
| ops-61 | fixed | [`change list` named two of three approvers](bugs/ops-61-change-list-omits-an-approver.md) |
| ops-62 | fixed | [after the removal of the last light gateway, the deployment functions refused](bugs/ops-62-removed-light-gateway-blocks-restarts.md) |
| ops-63 | fixed | [`recover apply` refused if the storage lacked the block of its snapshot](bugs/ops-63-apply-needs-the-object-of-its-base.md) |
| ops-64 | fixed | [the first `init sync` ignored an emptied `trusted_proxies` or `allowed_origins`](bugs/ops-64-emptied-list-is-ignored.md) |
| test-1 | fixed | [the simulator's limits for views and heights were loosened](bugs/test-1-limit-of-views.md) |
| test-2 | fixed | [the simulator excused rollbacks and lost disks](bugs/test-2-simulator-excuses-lost-disks.md) |
| test-3 | fixed | [the checks of promises 3 and 4 looked only at the final chain](bugs/test-3-checks-of-promises-3-and-4.md) |
| test-4 | limit | [the audit and the simulator excused wrong answers](bugs/test-4-excuses-of-the-audit.md) |
| test-5 | fixed | [the fault tests were shorter than the requirements](bugs/test-5-full-size-failures.md) |
| test-6 | fixed | [no fault test combined the storage features](bugs/test-6-mixed-storage-faults.md) |
| test-7 | fixed | [tests that failed now and then](bugs/test-7-unsteady-tests.md) |
| test-8 | fixed | [`scripts/test` failed for a user other than root](bugs/test-8-remount-needs-root.md) |
| test-9 | fixed | [the audit rig's proof verifier disagreed with the specification](bugs/test-9-audit-ignores-proof-fields.md) |
| test-10 | fixed | [the test of a clock step checked a block from before the step](bugs/test-10-clock-step-test-checked-nothing.md) |
| test-11 | fixed | [a recovery test raced its own setup](bugs/test-11-replacement-races-the-log.md) |
| test-12 | no bug | [`zanzibar verify` failed once with "the sum of all balances changes"](bugs/test-12-audit-sums-records.md) |
| test-13 | fixed | [a test expected the hash for a repeat inside its window](bugs/test-13-repeat-inside-its-window.md) |
| test-14 | fixed | [a test sent its payment before the survivor had stepped down](bugs/test-14-send-before-the-survivor-stepped-down.md) |
| test-15 | fixed | [a test required a repaired segment to have its earlier bytes](bugs/test-15-repaired-segment-has-more-proofs.md) |
| test-16 | fixed | [the checker took the bound of promise 5 from the genesis](bugs/test-16-checker-ignores-a-changed-round-trip.md) |
| test-17 | fixed | [the simulator read voids from a light gateway's own view](bugs/test-17-voids-read-from-a-light-gateway.md) |
