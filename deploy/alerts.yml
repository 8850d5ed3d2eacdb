# Every node reports the whole cluster as it knows it, and one that is cut off
# believes the worst. So the alerts on ranges go by the median of the nodes.
groups:
  - name: seam
    rules:
      - alert: SeamRangesUnavailable
        expr: quantile by (job) (0.5, seam_cluster_ranges_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges cannot serve."
          action: Run "seam status" for the reason, and see docs/runbooks.md.

      - alert: SeamRangesUnderReplicated
        expr: quantile by (job) (0.5, seam_cluster_ranges_under_replicated) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges would not survive another failure, and repair has not mended them."
          action: Bring back the node that is down, or add one.

      - alert: SeamRangesFull
        expr: quantile by (job) (0.5, seam_cluster_ranges_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges refuse to add data, as most of their disks are full."
          action: Free some space, delete data, or add nodes.

      - alert: SeamRangesBadlySpread
        expr: quantile by (job) (0.5, seam_cluster_ranges_badly_spread) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have replicas in one zone or on one machine, though the cluster has others."
          action: Run "seam status". Bring back, make room on or remove the nodes that cannot take replicas.

      - alert: SeamNodeDown
        expr: up{job=~"seam(-.*)?"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Restart it. After node.dead-after its replicas are rebuilt elsewhere.

      - alert: SeamStoreDown
        expr: seam_store_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running, but cannot open its store."
          action: Read its log, and check its disk.

      - alert: SeamStoreFailed
        expr: increase(seam_store_reopens_total[1h]) > 0 or increase(seam_store_rebuilds_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The store on {{ $labels.instance }} failed, and was reopened or rebuilt from its peers."
          action: Read its log. Replace the disk if it was at fault.

      - alert: SeamReplicasDisagreed
        expr: increase(seam_disagreements_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicas of a range that {{ $labels.instance }} leads held different data."
          action: Its log names the range. One that has diverged is rebuilt by itself; suspect that machine's memory. Run seam check.

      - alert: SeamReplicasInDoubt
        expr: seam_replicas_disputed > 0 or seam_replicas_wrong > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has replicas that may hold wrong data, and are not being replaced."
          action: See "Replicas disagree" in docs/runbooks.md.

      - alert: SeamKeptDataFillsDisk
        expr: seam_kept_blocking == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room to refill, and may not yet delete the data that it set aside."
          action: Add room or a node, or move the folder that seam status names to another disk.

      - alert: SeamReplicasHalted
        expr: seam_replicas_halted > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped at a log entry that they cannot apply."
          action: The node's log says why. Upgrade it to the version that the others run, or remove it.

      - alert: SeamKeyHeld
        expr: seam_txn_oldest_hold_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "A transaction has held a key on {{ $labels.instance }} for over a minute."
          action: Run "seam locks" to find its home, and "seam status" to see why that range does not answer.

      - alert: SeamReplicasWaiting
        expr: seam_replicas_waiting > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} take no part until a node that is down answers."
          action: Run "seam status" to see which, and bring it back. If its disk is lost, see docs/salvage.md.

      - alert: SeamDiskHung
        expr: seam_disk_hung == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer, and its leaders have moved."
          action: Check the disk. If it does not return, stop the node, so that its replicas are rebuilt.

      - alert: SeamDiskFull
        expr: seam_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. A range on two such disks takes no more data."
          action: Free some space, delete data, or add nodes.

      - alert: SeamDiskFillingUp
        expr: predict_linear(seam_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
          action: Add nodes, or archive data.

      - alert: SeamWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(seam_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The write p99 is {{ $value | humanizeDuration }}."
          action: Sort the console's nodes by write p99 to find a slow disk, and look for a hot range on its map.

      - alert: SeamTransactionsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(seam_transaction_duration_seconds_bucket{outcome=~"applied|declined"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of transactions is {{ $value | humanizeDuration }}."
          action: The console's events list slow transactions, with their request IDs and where they waited.

      - alert: SeamTransactionsFailing
        expr: sum by (job) (rate(seam_transaction_duration_seconds_count{outcome=~"unavailable|unknown"}[5m])) / sum by (job) (rate(seam_transaction_duration_seconds_count[5m])) > 0.01
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the attempts at transactions get no decision."
          action: Run "seam status", and look for slow transactions among the console's events.

      - alert: SeamOverloaded
        expr: rate(seam_requests_shed_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is refusing {{ $value | humanize }} requests a second for lack of capacity."
          action: Add nodes, or slow the clients.

      - alert: SeamTooManyConnections
        expr: rate(seam_client_connections_refused_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning clients away, as it has all the connections that node.memory allows."
          action: Look for a program that leaks clients, or raise node.memory.

      - alert: SeamDroppingClients
        expr: rate(seam_client_connections_dropped_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is closing clients' connections to stay within node.memory."
          action: Look for a program that sends much at once or does not read its answers, or raise node.memory.

      - alert: SeamStagedBytesStuck
        expr: min_over_time(seam_snapshot_staged_bytes[15m]) > 0 and increase(seam_snapshots_applied_total[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds snapshot data that it neither installs nor discards."
          action: Run "seam check", and report a bug. A restart clears the data.

      - alert: SeamCertificateExpires
        expr: (seam_certificate_expiry_time_seconds > 0) - time() < 30 * 86400 unless seam_certificate_due == 0
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left. After that no peer or client can connect."
          action: Renew it with "seam certs", as in "Certificates" in docs/security.md.

      - alert: SeamClientCertificateExpires
        expr: seam_client_certificates_due > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} callers of {{ $labels.instance }} have certificates that expire soon. After that they cannot connect."
          action: The node's log names them. Issue new ones, as in "Certificates" in docs/security.md.

      - alert: SeamCertificateUnreadable
        expr: seam_certificate_unreadable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its certificate's files as they are, or its revoked.crt is out of date. It uses the last good ones, and may not restart."
          action: Its log says why. Copy the certificate and its key together, and the whole revoked.crt.

      - alert: SeamJoinIncomplete
        expr: max by (job) (seam_cluster_join_incomplete) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The --join of the node that founded the cluster does not name the later nodes. An old image of its disk could serve alone."
          action: Run "seam status", which names that node. Add the others to its --join, and restart it.

      - alert: SeamNodeSlow
        expr: seam_avoided > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, which have taken over its leaders."
          action: Run "seam status", which says whether its network, its disk or its processors are slow.

      - alert: SeamLinkCut
        expr: seam_peers_relayed > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} of its peers only through another node."
          action: Requests are served, but the loss of that other node may stop them. Look at the network and the firewalls.

      - alert: SeamCollectionPaused
        expr: seam_system_stale == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read the cluster's settings and pins, so it collects no history and its disk fills."
          action: Run "seam status". The first range has no majority, or this node cannot reach its leader.

      - alert: SeamPinOld
        expr: max by (job) (seam_oldest_pin_age_seconds) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: A pin has kept all history for {{ $value | humanizeDuration }}.
          action: Run "seam pin list", and drop what is not needed. "seam status" shows how much space the history takes.

      - alert: SeamCursorBehind
        expr: max by (job) (seam_cursor_ttl_used_ratio) > 0.25
        labels: {severity: warning}
        annotations:
          summary: A cursor is behind by {{ $value | humanizePercentage }} of its ttl, and its span's history is piling up.
          action: Run "seam cursor list". Start its reader before the cursor expires, or drop it if that is gone for good.

      - alert: SeamCursorKeepsTooMuch
        expr: max by (job) (seam_cursor_bytes_used_ratio) > 0.25
        labels: {severity: warning}
        annotations:
          summary: A cursor keeps {{ $value | humanizePercentage }} of the history that it may on some node.
          action: Run "seam cursor list". Start its reader, or add disk space, before the cursor is ended to save the disk.

      - alert: SeamFeedBehind
        expr: max by (job) (seam_feed_lag_seconds) > 30
        labels: {severity: warning}
        annotations:
          summary: A feed of changes is {{ $value | humanizeDuration }} behind.
          action: Run "seam status" to see whose it is. It fails once its history is gone, so give its reader a cursor if that needs time.

      - alert: SeamBackupFailing
        expr: max by (job) (seam_backups_failing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A backup is failing.
          action: Run "seam status" for the reason. Run the backup again, or forget it with "seam backup stop".

      - alert: SeamBackupBehind
        expr: max by (job) (seam_backup_follow_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A following backup is {{ $value | humanizeDuration }} behind, and a disaster would lose that much.
          action: Run "seam status". A backup needs every range, and its folder or bucket. If it is catching up, raise backup.rate.

      - alert: SeamStandbyBehind
        expr: max by (job) (seam_standby_behind_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The standby has not had all of its backup for {{ $value | humanizeDuration }}.
          action: Run "seam status" for the reason, and see that "seam restore --follow" is running.

      - alert: SeamStandbyOld
        expr: max by (job) (seam_standby_lag_seconds) > 15 * 60
        labels: {severity: critical}
        annotations:
          summary: The standby's data is {{ $value | humanizeDuration }} old.
          action: Unless SeamStandbyBehind fires too, the backup has stopped growing. Run "seam status" on the cluster that it follows.

      - alert: SeamBackupOld
        expr: max by (job) (seam_backup_age_seconds) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: The newest backup is {{ $value | humanizeDuration }} old.
          action: Run "seam backup", and see why it has not run on schedule.
