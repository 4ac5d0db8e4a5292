# Prometheus alert rules for one Zanzibar cluster, scraped as the job "zanzibar".
# docs/runbook.md has an entry for each alert.
groups:
  - name: zanzibar-promises
    interval: 5s
    rules:
      - alert: ZanzibarBlockGapTooLong
        expr: quantile(0.5, zanzibar_block_gap_worst_seconds / zanzibar_block_interval_seconds) > 1.5
        labels: { severity: critical }
        annotations:
          summary: "Most nodes saw a block gap above 1.5 intervals in the last minute."
      - alert: ZanzibarFinalityStalled
        expr: min(zanzibar_height_age_seconds{grade="final"} / ignoring (grade) zanzibar_block_interval_seconds) > 10
        labels: { severity: critical }
        annotations:
          summary: "No block has become final for 10 intervals."
      - alert: ZanzibarPreconfirmationsPaused
        expr: max(zanzibar_view_fresh{view="preconfirming"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node serves preconfirmations."
      - alert: ZanzibarPreconfirmationsSlow
        expr: >-
          sum(rate(zanzibar_confirmation_latency_seconds_bucket{le="0.1"}[2m]))
          / sum(rate(zanzibar_confirmation_latency_seconds_count[2m])) < 0.99
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of the confirmations take over 100 ms."
      - alert: ZanzibarVoidMarkSealed
        expr: max(increase(zanzibar_void_marks_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A block carries a void mark, so preconfirmations may be void."
      - alert: ZanzibarPaymentsUnresolved
        expr: zanzibar_producer_unresolved_batches > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has had abandoned payments without an outcome for 30 s."
      - alert: ZanzibarPaymentCallsFailing
        expr: >-
          sum(rate(zanzibar_payment_calls_total{outcome=~"unavailable|unknown|unconfirmed"}[2m]))
          / sum(rate(zanzibar_payment_calls_total[2m])) > 0.01
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of the payment calls are refused or time out."
  - name: zanzibar-breakers
    interval: 5s
    rules:
      - alert: ZanzibarGatewayFrozen
        expr: >-
          sum without (broker) (zanzibar_gateway_broker_progress_age_seconds < bool ignoring (broker) group_left zanzibar_block_interval_seconds)
          < zanzibar_broker_quorum
          and on () sum(1 - zanzibar_broker_recovering) >= max(zanzibar_broker_quorum)
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees no progress from a majority of the brokers, although they are up."
      - alert: ZanzibarNodeNotReady
        expr: zanzibar_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is catching up or has a stale view."
      - alert: ZanzibarLogBreakerOpen
        expr: zanzibar_producer_log_healthy == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees no progress in the log."
      - alert: ZanzibarGateYielding
        expr: increase(zanzibar_producer_gate_verdicts_total{reason="yield"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lost its peers and followed another producer through the log."
      - alert: ZanzibarBrokerStale
        expr: zanzibar_broker_progress_age_seconds > 5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} receives no heartbeats."
      - alert: ZanzibarRecordRefused
        expr: increase(zanzibar_broker_refused_entries_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused an entry for its size."
  - name: zanzibar-nodes
    interval: 5s
    rules:
      - alert: ZanzibarNodeDown
        expr: up{job="zanzibar"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: ZanzibarEventLoopStalled
        expr: zanzibar_event_loop_age_seconds > 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.loop }} event loop of {{ $labels.instance }} does not run."
      - alert: ZanzibarProducerQuorumAtRisk
        expr: (sum(zanzibar_producer_voter) or vector(0)) <= (max(zanzibar_producer_quorum) or vector(2))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No producer can fail without stopping payments."
      - alert: ZanzibarProducerNeedsRecovery
        expr: zanzibar_producer_needs_recovery == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot clear its recovery flag."
      - alert: ZanzibarProducerDiskUnconfirmed
        expr: zanzibar_producer_needs_disk_confirmation == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not vote until more producers answer or an operator runs zanzibar confirm-disk."
      - alert: ZanzibarBrokerQuorumAtRisk
        expr: (sum(1 - zanzibar_broker_recovering) or vector(0)) <= max(zanzibar_broker_quorum)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No broker can fail without pausing preconfirmations."
      - alert: ZanzibarDiskSlow
        expr: zanzibar_disk_write_latency_seconds > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A durable write on {{ $labels.instance }} takes over 50 ms."
      - alert: ZanzibarArchiveLagging
        expr: zanzibar_producer_archive_lag_blocks > 16
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} is more than 16 blocks behind."
      - alert: ZanzibarHistoryIncomplete
        expr: zanzibar_producer_missing_blocks > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks older blocks that only its peers hold."
      - alert: ZanzibarBlocksUnderReplicated
        expr: max(zanzibar_producer_under_replicated_blocks) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Some final blocks have fewer than two good copies."
      - alert: ZanzibarHistoryCorrupted
        expr: increase(zanzibar_producer_scrub_corrupt_files_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a corrupt file in the last hour."
      - alert: ZanzibarScrubOverdue
        expr: zanzibar_producer_scrub_age_seconds > 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not completed a scrub of its history for 14 days."
      - alert: ZanzibarStorageFailing
        expr: zanzibar_producer_upload_backlog_seconds > 30 or increase(zanzibar_producer_storage_failures_total[1m]) > 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The object storage of {{ $labels.instance }} is slow, down or full."
      - alert: ZanzibarStorageCorrupted
        expr: increase(zanzibar_producer_storage_corrupt_objects_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found a corrupt or lost object in the last hour."
      - alert: ZanzibarStorageIncomplete
        expr: zanzibar_producer_storage_missing_blocks > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The object storage lacks blocks that {{ $labels.instance }} cannot upload again."
      - alert: ZanzibarDiskFillingUp
        expr: predict_linear(zanzibar_producer_disk_free_bytes[1h], 86400) < 0 or zanzibar_producer_disk_free_bytes < 2 ^ 30
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 1 GiB left, or will be full within a day."
      - alert: ZanzibarCertificateExpiring
        expr: zanzibar_transport_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The cluster certificate of {{ $labels.instance }} expires within 30 days."
      - alert: ZanzibarRPCCertificateExpiring
        expr: zanzibar_rpc_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of the public API of {{ $labels.instance }} expires within 7 days."
      - alert: ZanzibarTLSFilesInvalid
        expr: zanzibar_tls_files_invalid == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot load the files of {{ $labels.table }}, and uses the previous ones."
