# Prometheus alert rules. One job is one cluster.
groups:
  - name: wqkv
    rules:
      - alert: WqkvShardsNotServing
        expr: max by (job) (wqkv_cluster_shards) - sum by (job) (wqkv_shards_serving) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} have no leader with a write quorum."
          runbook: docs/runbook.md#shards-not-serving

      # Without any scraped node, the shard rules have no series and cannot fire.
      - alert: WqkvClusterUnreachable
        expr: max by (job) (up{job=~"wqkv.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape any node of {{ $labels.job }}."
          runbook: docs/runbook.md#shards-not-serving

      - alert: WqkvRequestsFailing
        expr: |
          sum by (job) (rate(wqkv_requests_total{status=~"unavailable|unknown|resource_exhausted"}[2m]))
          / sum by (job) (rate(wqkv_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the attempts on {{ $labels.job }} fail."
          runbook: docs/runbook.md#shards-not-serving

      - alert: WqkvShardsBelowMargin
        expr: sum by (job) (wqkv_shards_below_margin) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} are below their failure margin."
          runbook: docs/runbook.md#dead-node

      - alert: WqkvShardsAwaitVoter
        expr: max by (job, voter) (wqkv_shards_awaiting_voter) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shards of {{ $labels.job }} wait for {{ $labels.voter }}. Start it or, if no disk was rolled back and the original of any cloned machine is off, run `wqkv recover trust-disks --rebooted`."
          runbook: docs/runbook.md#shards-wait-for-a-voter

      - alert: WqkvReplicaHalted
        expr: wqkv_replicas_halted > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have halted. They may have writes that their shards lost."
          runbook: docs/runbook.md#halted-replica

      - alert: WqkvFlushMarkerMissing
        expr: wqkv_flush_marker_missing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no flush marker, so every restart counts as a reboot. Set --runtime-dir to a tmpfs that outlives the process."
          runbook: docs/runbook.md#shards-wait-for-a-voter

      - alert: WqkvDiskFailed
        expr: wqkv_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "A flush failed or a data file disappeared on {{ $labels.instance }}; it answers only reads."
          runbook: docs/runbook.md#lost-disk

      - alert: WqkvResourceLimited
        expr: wqkv_resource_limited == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its memory or disk limit and refuses new data."
          runbook: docs/runbook.md#full-disk-or-memory

      - alert: WqkvShardsRefuseData
        expr: sum by (job) (wqkv_shards_refusing_data) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} refuse new data at a memory or disk limit."
          runbook: docs/runbook.md#full-disk-or-memory

      - alert: WqkvArchiveFileUnavailable
        expr: max by (job) (wqkv_archive_unavailable_files) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "An archive file of {{ $labels.job }} has no good copy within reach, so the writes that need it are refused. `wqkv status` names it."
          runbook: docs/runbook.md#archive-files

      # A replaced node fetches 230 GB in an hour.
      - alert: WqkvArchiveLacksCopies
        expr: sum by (job) (wqkv_shards_lacking_copies) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} have had too few copies of their archive files for hours."
          runbook: docs/runbook.md#archive-files

      - alert: WqkvDiskFilling
        expr: wqkv_disk_seconds_until_full / 86400 < 14
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | printf \"%.1f\" }} days."
          runbook: docs/runbook.md#disk-filling

      # A cluster in one zone is exempt. The delay covers the restart of a node.
      - alert: WqkvZoneLossStopsShards
        expr: |
          sum by (job, needed_zone) (wqkv_shards_needing_zone) > 0
          and on (job) count by (job) (count by (job, needed_zone) (wqkv_shards_needing_zone)) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of zone {{ $labels.needed_zone }} would stop {{ $value }} shards of {{ $labels.job }}."
          runbook: docs/runbook.md#critical-zone

      - alert: WqkvScrapeFailing
        expr: up{job=~"wqkv.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          runbook: docs/runbook.md#dead-node

      # wqkv_peer_health is an enumeration, so these rules compute the share of peers with a verdict.
      - alert: WqkvNodeDown
        expr: avg by (job, peer) (wqkv_peer_health == bool 2) >= 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "At least half the peers of {{ $labels.peer }} find it down."
          runbook: docs/runbook.md#dead-node

      # This also covers a node whose verdicts are split, or alternate, between slow and down.
      - alert: WqkvNodeSlow
        expr: |
          avg by (job, peer) ((wqkv_peer_health == bool 1) + (wqkv_peer_health == bool 2)) >= 0.5
          unless on (job, peer) ALERTS{alertname="WqkvNodeDown", alertstate="firing"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "At least half the peers of {{ $labels.peer }} find it slow or intermittently down."
          runbook: docs/runbook.md#slow-node

      - alert: WqkvWriteLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(wqkv_request_duration_seconds_bucket{class="write"}[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Write p99 of {{ $labels.job }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#slow-node

      - alert: WqkvVotesFlapping
        expr: sum by (job) (increase(wqkv_reweights_total[15m])) > 4 * max by (job) (wqkv_cluster_shards)
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The vote tables of {{ $labels.job }} keep changing."
          runbook: docs/runbook.md#slow-node

      - alert: WqkvRecoveryStalled
        expr: wqkv_replicas_recovering > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are still recovering."
          runbook: docs/runbook.md#lost-disk

      - alert: WqkvDiskLow
        expr: wqkv_disk_free_bytes < 4 * wqkv_disk_min_free_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space."
          runbook: docs/runbook.md#full-disk-or-memory

      - alert: WqkvMemoryHigh
        expr: wqkv_memory_live_bytes / wqkv_memory_limit_bytes > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit; it refuses new data at 75%."
          runbook: docs/runbook.md#full-disk-or-memory

      - alert: WqkvTransfersStalled
        expr: sum by (job) (wqkv_transfers_stalled) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} transfers of {{ $labels.job }} are debited and wait for the shard of their destination."
          runbook: docs/runbook.md#money-in-transit-or-held

      - alert: WqkvLinksStopped
        expr: sum by (job) (wqkv_links_stopped) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} links between shards of {{ $labels.job }} refuse transfers, because a rollback has lost acknowledged writes."
          runbook: docs/runbook.md#stopped-links

      - alert: WqkvRefundsDeferred
        expr: sum by (job) (wqkv_deferred_refunds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} refunds of {{ $labels.job }} cannot return to their keys."
          runbook: docs/runbook.md#money-in-transit-or-held

      - alert: WqkvConnectionsHigh
        expr: wqkv_client_connections / wqkv_client_connections_limit > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its client connections."
          runbook: docs/runbook.md#too-many-connections

      - alert: WqkvDenyListInconsistent
        expr: max by (job) (wqkv_deny_list_invalid) == 1 or max by (job) (wqkv_denied_names) > min by (job) (wqkv_denied_names)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node of {{ $labels.job }} cannot load its deny list, or has fewer names than another."
          runbook: docs/runbook.md#leaked-credential

      # A caller can use the node whose grants allow the most.
      - alert: WqkvGrantsInconsistent
        expr: max by (job) (wqkv_grants_invalid) == 1 or max by (job) (wqkv_grants_checksum) > min by (job) (wqkv_grants_checksum)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node of {{ $labels.job }} cannot load its grants, or has other grants than another."
          runbook: docs/security.md#grants

      - alert: WqkvCertificateExpiring
        expr: wqkv_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#expiring-certificate
