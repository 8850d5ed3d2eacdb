# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one node that is cut off raises no alarm, and a real loss does
    interval: 1m
    input_series:
      - {series: 'seam_cluster_ranges_unavailable{job="seam",instance="a"}', values: 80x20}
      - {series: 'seam_cluster_ranges_unavailable{job="seam",instance="b"}', values: 0x9 5x10}
      - {series: 'seam_cluster_ranges_unavailable{job="seam",instance="c"}', values: 0x9 5x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: SeamRangesUnavailable}
      - eval_time: 12m
        alertname: SeamRangesUnavailable
        exp_alerts:
          - exp_labels: {job: seam, severity: critical}
            exp_annotations:
              summary: 5 ranges cannot serve.
              action: Run "seam status" for the reason, and see docs/runbooks.md.

  - name: staged data is stuck only if nothing is being installed
    interval: 1m
    input_series:
      - {series: 'seam_snapshot_staged_bytes{instance="filling"}', values: 1000x40}
      - {series: 'seam_snapshots_applied_total{instance="filling"}', values: 0+3x40}
      - {series: 'seam_snapshot_staged_bytes{instance="stuck"}', values: 1000x40}
      - {series: 'seam_snapshots_applied_total{instance="stuck"}', values: 7x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: SeamStagedBytesStuck
        exp_alerts:
          - exp_labels: {instance: stuck, severity: warning}
            exp_annotations:
              summary: stuck holds snapshot data that it neither installs nor discards.
              action: Run "seam check", and report a bug. A restart clears the data.

  - name: writes are slow once over 1% take more than 10 ms
    interval: 1m
    input_series:
      - {series: 'seam_request_duration_seconds_bucket{job="seam",kind="write",le="0.01"}', values: 0+995x20 20880+980x20}
      - {series: 'seam_request_duration_seconds_bucket{job="seam",kind="write",le="0.015"}', values: 0+1000x41}
      - {series: 'seam_request_duration_seconds_bucket{job="seam",kind="write",le="+Inf"}', values: 0+1000x41}
    alert_rule_test:
      - {eval_time: 20m, alertname: SeamWritesSlow}
      - eval_time: 40m
        alertname: SeamWritesSlow
        exp_alerts:
          - exp_labels: {job: seam, severity: warning}
            exp_annotations:
              summary: The write p99 is 12.5ms.
              action: Sort the console's nodes by write p99 to find a slow disk, and look for a hot range on its map.

  - name: transactions are slow or failing once over 1% are, and a decline is no failure
    interval: 1m
    input_series:
      - {series: 'seam_transaction_duration_seconds_bucket{job="seam",outcome="applied",le="0.1"}', values: 0+995x20 20880+980x20}
      - {series: 'seam_transaction_duration_seconds_bucket{job="seam",outcome="applied",le="0.25"}', values: 0+1000x41}
      - {series: 'seam_transaction_duration_seconds_bucket{job="seam",outcome="applied",le="+Inf"}', values: 0+1000x41}
      - {series: 'seam_transaction_duration_seconds_count{job="seam",outcome="declined"}', values: 0+900x41}
      - {series: 'seam_transaction_duration_seconds_count{job="seam",outcome="unknown"}', values: 0x20 100+100x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: SeamTransactionsSlow}
      - {eval_time: 20m, alertname: SeamTransactionsFailing}
      - eval_time: 40m
        alertname: SeamTransactionsSlow
        exp_alerts:
          - exp_labels: {job: seam, severity: warning}
            exp_annotations:
              summary: The p99 of transactions is 175ms.
              action: The console's events list slow transactions, with their request IDs and where they waited.
      - eval_time: 40m
        alertname: SeamTransactionsFailing
        exp_alerts:
          - exp_labels: {job: seam, severity: critical}
            exp_annotations:
              summary: 10% of the attempts at transactions get no decision.
              action: Run "seam status", and look for slow transactions among the console's events.

  - name: a feed that falls behind is reported before its history is gone
    interval: 1m
    input_series:
      - {series: 'seam_feed_lag_seconds{job="seam"}', values: 0 5 60}
    alert_rule_test:
      - {eval_time: 1m, alertname: SeamFeedBehind}
      - eval_time: 2m
        alertname: SeamFeedBehind
        exp_alerts:
          - exp_labels: {job: seam, severity: warning}
            exp_annotations:
              summary: A feed of changes is 1m 0s behind.
              action: Run "seam status" to see whose it is. It fails once its history is gone, so give its reader a cursor if that needs time.

  - name: a following backup may be late for a moment
    interval: 1m
    input_series:
      - {series: 'seam_backup_follow_lag_seconds{job="seam"}', values: 3 70 3 3 60+60x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: SeamBackupBehind}
      - eval_time: 7m
        alertname: SeamBackupBehind
        exp_alerts:
          - exp_labels: {job: seam, severity: critical}
            exp_annotations:
              summary: A following backup is 4m 0s behind, and a disaster would lose that much.
              action: Run "seam status". A backup needs every range, and its folder or bucket. If it is catching up, raise backup.rate.

  - name: a standby whose command has ended is behind, and one beside an idle cluster is not
    interval: 1m
    input_series:
      - {series: 'seam_standby_behind_seconds{job="seam"}', values: 2 2 2 2 60+60x5}
      - {series: 'seam_standby_lag_seconds{job="seam"}', values: 400+60x9}
    alert_rule_test:
      - {eval_time: 3m, alertname: SeamStandbyBehind}
      - {eval_time: 3m, alertname: SeamStandbyOld}
      - eval_time: 7m
        alertname: SeamStandbyBehind
        exp_alerts:
          - exp_labels: {job: seam, severity: critical}
            exp_annotations:
              summary: The standby has not had all of its backup for 4m 0s.
              action: Run "seam status" for the reason, and see that "seam restore --follow" is running.
