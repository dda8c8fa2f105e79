# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: peers that disagree between slow and down
    interval: 1m
    input_series:
      - {series: 'wqkv_peer_health{job="wqkv",instance="1",peer="split"}', values: 1x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="2",peer="split"}', values: 1x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="3",peer="split"}', values: 2x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="4",peer="split"}', values: 2x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="1",peer="mixed"}', values: 0x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="2",peer="mixed"}', values: 0x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="3",peer="mixed"}', values: 1x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="4",peer="mixed"}', values: 2x20}
    promql_expr_test:
      - expr: &firing count by (alertname, peer) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WqkvNodeDown",peer="split"}', value: 1}
          - {labels: '{alertname="WqkvNodeSlow",peer="mixed"}', value: 1}

  - name: a node that alternates between slow and down
    interval: 1m
    input_series:
      - {series: 'wqkv_peer_health{job="wqkv",instance="1",peer="n3"}', values: 1 2 1 2 1 2 1 2 1 2 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="WqkvNodeSlow",peer="n3"}', value: 1}]}

  - name: one bad link, and a node at its limit that one peer finds slow
    interval: 1m
    input_series:
      - {series: 'wqkv_peer_health{job="wqkv",instance="1",peer="link"}', values: 0x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="2",peer="link"}', values: 0x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="3",peer="link"}', values: 2x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="1",peer="limited"}', values: 1x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="2",peer="limited"}', values: 3x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="3",peer="limited"}', values: 3x20}
      - {series: 'wqkv_peer_health{job="wqkv",instance="4",peer="limited"}', values: 0x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}

  - name: an outage
    interval: 1m
    input_series:
      - {series: 'wqkv_cluster_shards{job="wqkv",instance="1"}', values: 9x20}
      - {series: 'wqkv_shards_serving{job="wqkv",instance="1"}', values: 9x5 4x14}
      - {series: 'wqkv_shards_below_margin{job="wqkv",instance="1"}', values: 0x5 4x14}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WqkvShardsNotServing"}', value: 1}
          - {labels: '{alertname="WqkvShardsBelowMargin"}', value: 1}

  - name: a power loss with a dead voter, a halted replica and no flush marker
    interval: 1m
    input_series:
      - {series: 'wqkv_shards_awaiting_voter{job="wqkv",instance="1",voter="n4"}', values: 9x20}
      - {series: 'wqkv_shards_awaiting_voter{job="wqkv",instance="2",voter="n4"}', values: 8x20}
      - {series: 'wqkv_replicas_halted{job="wqkv",instance="1"}', values: 1x20}
      - {series: 'wqkv_replicas_halted{job="wqkv",instance="2"}', values: 0x20}
      - {series: 'wqkv_flush_marker_missing{job="wqkv",instance="1"}', values: 0x20}
      - {series: 'wqkv_flush_marker_missing{job="wqkv",instance="2"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, voter, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WqkvShardsAwaitVoter",voter="n4"}', value: 1}
          - {labels: '{alertname="WqkvReplicaHalted",instance="1"}', value: 1}
          - {labels: '{alertname="WqkvFlushMarkerMissing",instance="2"}', value: 1}

  - name: a stalled transfer, a stopped link and a deferred refund
    interval: 1m
    input_series:
      - {series: 'wqkv_transfers_stalled{job="wqkv",instance="1"}', values: 3x20}
      - {series: 'wqkv_links_stopped{job="wqkv",instance="1"}', values: 1x20}
      - {series: 'wqkv_deferred_refunds{job="wqkv",instance="2"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WqkvTransfersStalled"}', value: 1}
          - {labels: '{alertname="WqkvLinksStopped"}', value: 1}
          - {labels: '{alertname="WqkvRefundsDeferred"}', value: 1}

  - name: a disk that fills, one that does not grow, and one after an import
    interval: 1m
    input_series:
      - {series: 'wqkv_disk_seconds_until_full{job="wqkv",instance="filling"}', values: 864000x80}
      - {series: 'wqkv_disk_seconds_until_full{job="wqkv",instance="level"}', values: Inf+0x80}
      - {series: 'wqkv_disk_seconds_until_full{job="wqkv",instance="import"}', values: 86400x20 8640000x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="WqkvDiskFilling",instance="filling"}', value: 1}]

  - name: a lost archive file, and an oversized shard
    interval: 1m
    input_series:
      - {series: 'wqkv_archive_unavailable_files{job="wqkv",instance="1"}', values: 1x400}
      - {series: 'wqkv_shards_lacking_copies{job="wqkv",instance="1"}', values: 1x400}
      - {series: 'wqkv_shards_refusing_data{job="wqkv",instance="2"}', values: 1x400}
    promql_expr_test:
      - expr: *firing
        eval_time: 370m
        exp_samples:
          - {labels: '{alertname="WqkvArchiveFileUnavailable"}', value: 1}
          - {labels: '{alertname="WqkvArchiveLacksCopies"}', value: 1}
          - {labels: '{alertname="WqkvShardsRefuseData"}', value: 1}

  - name: uneven zones, even zones and a single zone
    interval: 1m
    input_series:
      - {series: 'wqkv_shards_needing_zone{job="uneven",instance="1",needed_zone="a"}', values: 9x30}
      - {series: 'wqkv_shards_needing_zone{job="uneven",instance="1",needed_zone="b"}', values: 0x30}
      - {series: 'wqkv_shards_needing_zone{job="even",instance="2",needed_zone="a"}', values: 0x30}
      - {series: 'wqkv_shards_needing_zone{job="even",instance="2",needed_zone="b"}', values: 0x30}
      - {series: 'wqkv_shards_needing_zone{job="single",instance="3",needed_zone="a"}', values: 9x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - expr: count by (job, needed_zone) (ALERTS{alertname="WqkvZoneLossStopsShards", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{job="uneven",needed_zone="a"}', value: 1}]

  - name: a node without the grants of the others
    interval: 1m
    input_series:
      - {series: 'wqkv_grants_checksum{job="wqkv",instance="1"}', values: 77x20}
      - {series: 'wqkv_grants_checksum{job="wqkv",instance="2"}', values: 77x9 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 18m, exp_samples: [{labels: '{alertname="WqkvGrantsInconsistent"}', value: 1}]}

  - name: transfers that fail beside reads that succeed
    interval: 1m
    input_series:
      - {series: 'wqkv_requests_total{job="wqkv",instance="1",kind="get",status="ok"}', values: 0+48000x10}
      - {series: 'wqkv_requests_total{job="wqkv",instance="1",kind="transfer",status="unavailable"}', values: 0+1200x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="WqkvRequestsFailing"}', value: 1}]}
