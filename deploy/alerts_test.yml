# Run with "promtool test rules". In each test the alert is silent at 115 s and fires at 6 min.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  # One cut-off node is not a late block; a majority is.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_block_interval_seconds{instance="a"}', values: 1x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="b"}', values: 1x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="c"}', values: 1x95 }
      - { series: 'zanzibar_block_gap_worst_seconds{instance="a"}', values: 90x95 }
      - { series: 'zanzibar_block_gap_worst_seconds{instance="b"}', values: 1.4x23 1.6x71 }
      - { series: 'zanzibar_block_gap_worst_seconds{instance="c"}', values: 1x95 }
    alert_rule_test:
      - { alertname: ZanzibarBlockGapTooLong, eval_time: 115s }
      - alertname: ZanzibarBlockGapTooLong
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Most nodes saw a block gap above 1.5 intervals in the last minute." }
  # One node with new final blocks is enough.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_block_interval_seconds{instance="a"}', values: 1x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="b"}', values: 1x95 }
      - { series: 'zanzibar_height_age_seconds{instance="a",grade="final"}', values: 90x95 }
      - { series: 'zanzibar_height_age_seconds{instance="b",grade="final"}', values: 1x23 11x71 }
      - { series: 'zanzibar_height_age_seconds{instance="b",grade="sealed"}', values: 0x95 }
    alert_rule_test:
      - { alertname: ZanzibarFinalityStalled, eval_time: 115s }
      - alertname: ZanzibarFinalityStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No block has become final for 10 intervals." }
  # One preconfirming node is enough.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_view_fresh{instance="a",view="preconfirming"}', values: 0x95 }
      - { series: 'zanzibar_view_fresh{instance="b",view="preconfirming"}', values: 1x23 0x71 }
      - { series: 'zanzibar_view_fresh{instance="b",view="final"}', values: 1x95 }
    alert_rule_test:
      - { alertname: ZanzibarPreconfirmationsPaused, eval_time: 115s }
      - alertname: ZanzibarPreconfirmationsPaused
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No node serves preconfirmations." }
  # From 0.1% to 10% slow.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_confirmation_latency_seconds_count{instance="a"}', values: 0+1000x95 }
      - { series: 'zanzibar_confirmation_latency_seconds_bucket{instance="a",le="0.1"}', values: 0+999x23 23877+900x71 }
    alert_rule_test:
      - { alertname: ZanzibarPreconfirmationsSlow, eval_time: 115s }
      - alertname: ZanzibarPreconfirmationsSlow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "More than 1% of the confirmations take over 100 ms." }
  # An old mark is silent.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_void_marks_total{instance="a"}', values: 3x23 4x71 }
    alert_rule_test:
      - { alertname: ZanzibarVoidMarkSealed, eval_time: 115s }
      - alertname: ZanzibarVoidMarkSealed
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A block carries a void mark, so preconfirmations may be void." }
  # A short backlog is silent.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_unresolved_batches{instance="a"}', values: 0x19 2x75 }
    alert_rule_test:
      - { alertname: ZanzibarPaymentsUnresolved, eval_time: 115s }
      - alertname: ZanzibarPaymentsUnresolved
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a has had abandoned payments without an outcome for 30 s." }
  # Invalid payments are not failures.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_payment_calls_total{instance="a",outcome="invalid"}', values: 0+100x95 }
      - { series: 'zanzibar_payment_calls_total{instance="a",outcome="unavailable"}', values: 0x23 0+10x71 }
    alert_rule_test:
      - { alertname: ZanzibarPaymentCallsFailing, eval_time: 115s }
      - alertname: ZanzibarPaymentCallsFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "More than 1% of the payment calls are refused or time out." }
  # Silent while the brokers themselves are recovering, for a gateway that lacks only a minority, and for the probe period of long blocks.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_broker_quorum{instance="a"}', values: 2x95 }
      - { series: 'zanzibar_broker_quorum{instance="b"}', values: 2x95 }
      - { series: 'zanzibar_broker_quorum{instance="c"}', values: 2x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="a"}', values: 1x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="b"}', values: 1x95 }
      - { series: 'zanzibar_block_interval_seconds{instance="c"}', values: 10x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="c",broker="broker-0"}', values: 1.3x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="c",broker="broker-1"}', values: 1.3x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="c",broker="broker-2"}', values: 1.3x95 }
      - { series: 'zanzibar_broker_recovering{instance="broker-0"}', values: 1x23 0x71 }
      - { series: 'zanzibar_broker_recovering{instance="broker-1"}', values: 1x23 0x71 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="a",broker="broker-0"}', values: 9x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="a",broker="broker-1"}', values: 9x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="a",broker="broker-2"}', values: 0.1x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="b",broker="broker-0"}', values: 9x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="b",broker="broker-1"}', values: 0.1x95 }
      - { series: 'zanzibar_gateway_broker_progress_age_seconds{instance="b",broker="broker-2"}', values: 0.1x95 }
    alert_rule_test:
      - { alertname: ZanzibarGatewayFrozen, eval_time: 115s }
      - alertname: ZanzibarGatewayFrozen
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a sees no progress from a majority of the brokers, although they are up." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_ready{instance="a"}', values: 1x23 0x71 }
    alert_rule_test:
      - { alertname: ZanzibarNodeNotReady, eval_time: 115s }
      - alertname: ZanzibarNodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a is catching up or has a stale view." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_log_healthy{instance="a"}', values: 1x23 0x71 }
    alert_rule_test:
      - { alertname: ZanzibarLogBreakerOpen, eval_time: 115s }
      - alertname: ZanzibarLogBreakerOpen
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a sees no progress in the log." }
  # Verdicts to proceed are silent.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_gate_verdicts_total{instance="a",reason="yield"}', values: 0x23 1x71 }
      - { series: 'zanzibar_producer_gate_verdicts_total{instance="a",reason="stale_view"}', values: 0+1x95 }
    alert_rule_test:
      - { alertname: ZanzibarGateYielding, eval_time: 115s }
      - alertname: ZanzibarGateYielding
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, reason: yield }
            exp_annotations: { summary: "a lost its peers and followed another producer through the log." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_broker_progress_age_seconds{instance="a"}', values: 0.02x23 6x71 }
    alert_rule_test:
      - { alertname: ZanzibarBrokerStale, eval_time: 115s }
      - alertname: ZanzibarBrokerStale
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a receives no heartbeats." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_broker_refused_entries_total{instance="a"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarRecordRefused, eval_time: 115s }
      - alertname: ZanzibarRecordRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a refused an entry for its size." }
  # Other jobs are ignored.
  - interval: 5s
    input_series:
      - { series: 'up{instance="a",job="zanzibar"}', values: 1x23 0x71 }
      - { series: 'up{instance="b",job="other"}', values: 0x95 }
    alert_rule_test:
      - { alertname: ZanzibarNodeDown, eval_time: 115s }
      - alertname: ZanzibarNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, job: zanzibar }
            exp_annotations: { summary: "a does not answer scrapes." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_event_loop_age_seconds{instance="a",loop="producer"}', values: 0.01x23 2x71 }
    alert_rule_test:
      - { alertname: ZanzibarEventLoopStalled, eval_time: 115s }
      - alertname: ZanzibarEventLoopStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, loop: producer }
            exp_annotations: { summary: "The producer event loop of a does not run." }
  # It also fires when every producer has vanished.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_voter{instance="a"}', values: 1x23 stale }
      - { series: 'zanzibar_producer_voter{instance="b"}', values: 1x23 stale }
      - { series: 'zanzibar_producer_voter{instance="c"}', values: 1x23 stale }
    alert_rule_test:
      - { alertname: ZanzibarProducerQuorumAtRisk, eval_time: 115s }
      - alertname: ZanzibarProducerQuorumAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No producer can fail without stopping payments." }
  # Of five producers, four voters have a margin and three have none.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_quorum{instance="a"}', values: 3x95 }
      - { series: 'zanzibar_producer_voter{instance="a"}', values: 1x95 }
      - { series: 'zanzibar_producer_voter{instance="b"}', values: 1x95 }
      - { series: 'zanzibar_producer_voter{instance="c"}', values: 1x95 }
      - { series: 'zanzibar_producer_voter{instance="d"}', values: 1x35 0x59 }
    alert_rule_test:
      - { alertname: ZanzibarProducerQuorumAtRisk, eval_time: 175s }
      - alertname: ZanzibarProducerQuorumAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No producer can fail without stopping payments." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_needs_recovery{instance="a"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarProducerNeedsRecovery, eval_time: 115s }
      - alertname: ZanzibarProducerNeedsRecovery
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a cannot clear its recovery flag." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_needs_disk_confirmation{instance="a"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarProducerDiskUnconfirmed, eval_time: 115s }
      - alertname: ZanzibarProducerDiskUnconfirmed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a does not vote until more producers answer or an operator runs zanzibar confirm-disk." }
  # A recovering broker does not count.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_broker_quorum{instance="a"}', values: 2x95 }
      - { series: 'zanzibar_broker_recovering{instance="a"}', values: 0x23 0x71 }
      - { series: 'zanzibar_broker_recovering{instance="b"}', values: 0x23 0x71 }
      - { series: 'zanzibar_broker_recovering{instance="c"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarBrokerQuorumAtRisk, eval_time: 115s }
      - alertname: ZanzibarBrokerQuorumAtRisk
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No broker can fail without pausing preconfirmations." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_disk_write_latency_seconds{instance="a"}', values: 0.002x23 0.08x71 }
    alert_rule_test:
      - { alertname: ZanzibarDiskSlow, eval_time: 115s }
      - alertname: ZanzibarDiskSlow
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "A durable write on a takes over 50 ms." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_archive_lag_blocks{instance="a"}', values: 1x23 17x71 }
    alert_rule_test:
      - { alertname: ZanzibarArchiveLagging, eval_time: 115s }
      - alertname: ZanzibarArchiveLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The archive of a is more than 16 blocks behind." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_missing_blocks{instance="a"}', values: 0x23 900x71 }
    alert_rule_test:
      - { alertname: ZanzibarHistoryIncomplete, eval_time: 115s }
      - alertname: ZanzibarHistoryIncomplete
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a lacks older blocks that only its peers hold." }
  # A block that is repaired within 2 minutes raises no alert.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_under_replicated_blocks{instance="a"}', values: 1x20 0x2 3x71 }
      - { series: 'zanzibar_producer_under_replicated_blocks{instance="b"}', values: 0x95 }
    alert_rule_test:
      - { alertname: ZanzibarBlocksUnderReplicated, eval_time: 115s }
      - alertname: ZanzibarBlocksUnderReplicated
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Some final blocks have fewer than two good copies." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_scrub_corrupt_files_total{instance="a"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarHistoryCorrupted, eval_time: 115s }
      - alertname: ZanzibarHistoryCorrupted
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a found a corrupt file in the last hour." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_scrub_age_seconds{instance="a"}', values: 1209480+5x95 }
    alert_rule_test:
      - { alertname: ZanzibarScrubOverdue, eval_time: 115s }
      - alertname: ZanzibarScrubOverdue
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has not completed a scrub of its history for 14 days." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_upload_backlog_seconds{instance="a"}', values: 5x23 10+5x71 }
      - { series: 'zanzibar_producer_storage_failures_total{instance="b"}', values: 0x23 1+1x71 }
      - { series: 'zanzibar_producer_storage_failures_total{instance="c"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarStorageFailing, eval_time: 115s }
      - alertname: ZanzibarStorageFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The object storage of a is slow, down or full." }
          - exp_labels: { severity: warning, instance: b }
            exp_annotations: { summary: "The object storage of b is slow, down or full." }
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_storage_corrupt_objects_total{instance="a"}', values: 0x23 1x71 }
    alert_rule_test:
      - { alertname: ZanzibarStorageCorrupted, eval_time: 115s }
      - alertname: ZanzibarStorageCorrupted
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a found a corrupt or lost object in the last hour." }
  # A peer repairs the loss that b has found.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_storage_missing_blocks{instance="a"}', values: 0x23 3x1500 }
      - { series: 'zanzibar_producer_storage_missing_blocks{instance="b"}', values: 0x17 1x5 0x1500 }
    alert_rule_test:
      - { alertname: ZanzibarStorageIncomplete, eval_time: 115s }
      - alertname: ZanzibarStorageIncomplete
        eval_time: 2h
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "The object storage lacks blocks that a cannot upload again." }
  # Of 100 GB, a loses 2 MB a second, and b 1 MB.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_producer_disk_free_bytes{instance="a"}', values: 100000000000-10000000x95 }
      - { series: 'zanzibar_producer_disk_free_bytes{instance="b"}', values: 100000000000-5000000x95 }
    alert_rule_test:
      - { alertname: ZanzibarDiskFillingUp, eval_time: 115s }
      - alertname: ZanzibarDiskFillingUp
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The disk of a has under 1 GiB left, or will be full within a day." }
  # The certificate expires 30 days and 2 minutes after the start.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_transport_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592120x95 }
    alert_rule_test:
      - { alertname: ZanzibarCertificateExpiring, eval_time: 115s }
      - alertname: ZanzibarCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The cluster certificate of a expires within 30 days." }
  # The certificate of a expires 7 days and 2 minutes after the start, and b has none.
  - interval: 5s
    input_series:
      - { series: 'zanzibar_rpc_certificate_expiry_timestamp_seconds{instance="a"}', values: 604920x95 }
      - { series: 'zanzibar_rpc_certificate_expiry_timestamp_seconds{instance="b"}', values: Inf Inf }
      - { series: 'zanzibar_tls_files_invalid{instance="a",table="rpc_tls"}', values: 1x95 }
      - { series: 'zanzibar_tls_files_invalid{instance="a",table="cluster_tls"}', values: 1x5 0x90 }
    alert_rule_test:
      - { alertname: ZanzibarRPCCertificateExpiring, eval_time: 115s }
      - alertname: ZanzibarRPCCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The certificate of the public API of a expires within 7 days." }
      - { alertname: ZanzibarTLSFilesInvalid, eval_time: 1m }
      - alertname: ZanzibarTLSFilesInvalid
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, table: rpc_tls }
            exp_annotations: { summary: "a cannot load the files of rpc_tls, and uses the previous ones." }
