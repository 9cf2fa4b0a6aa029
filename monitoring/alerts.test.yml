# Each story lists every alert that fires. Run them with `promtool test rules alerts.test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a zone reboots for five minutes, with one of the watched nodes, and nobody is told
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_cluster_quorum{instance="b"}', values: '1 stale _ _ _ _ 0 1x10' }
      - { series: 'up{job="paddock",instance="b"}', values: '1 0x4 1x10' }
      - { series: 'paddock_cluster_grace_left_seconds{instance="a"}', values: 'NaN 600-60x4 NaN NaN NaN' }
      - { series: 'paddock_cluster_slots{condition="degraded",instance="a"}', values: '0 900x6 0x10' }
      - { series: 'paddock_cluster_voters{instance="a"}', values: '7x16' }
      - { series: 'paddock_cluster_voters_voting{instance="a"}', values: '7 5x5 7x10' }
    promql_expr_test:
      - eval_time: 3m
        expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples: []
      - eval_time: 8m
        expr: *firing
        exp_samples: []

  - name: a node never comes back
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'up{job="paddock",instance="b"}', values: '0x90' }
      - { series: 'paddock_cluster_grace_left_seconds{instance="a"}', values: '600-60x9 stale' }
      - { series: 'paddock_cluster_exception{code="NODES_OUT",instance="a"}', values: '0x9 1x20 0x60' }
    promql_expr_test:
      - eval_time: 7m
        expr: *firing
        exp_samples: []
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockGraceEnding"}', value: 1 }
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockNodesOut"}', value: 1 }
          - { labels: '{alertname="PaddockProcessDown"}', value: 1 }
      - eval_time: 40m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockProcessDown"}', value: 1 }

  - name: one node is cut off, then all are, then none answers
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '0x10 stale' }
      - { series: 'paddock_cluster_quorum{instance="b"}', values: '1x5 0x4 stale' }
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockNoQuorum"}', value: 1 }
      - eval_time: 14m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockUnseen"}', value: 1 }

  - name: stalled disks are told of once, and a guest that waits for another reason is told of too
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_cluster_disks_stalled{instance="a"}', values: '12x5 0x10' }
      - { series: 'paddock_cluster_longest_wait_seconds{instance="a"}', values: '0+60x15' }
      - { series: 'paddock_cluster_exception{code="DATA_LOST",instance="a"}', values: '0x2 1x2 0x10' }
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockDisksStalled"}', value: 1 }
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockDisksStalled"}', value: 1 }
          - { labels: '{alertname="PaddockDataLost"}', value: 1 }
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockGuestWaiting"}', value: 1 }

  - name: the cluster fills up
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_cluster_exception{code="NEAR_FULL",instance="a"}', values: '1x60' }
      - { series: 'paddock_cluster_exception{code="RECOVERY_HELD",instance="a"}', values: '0x20 1x40' }
      - { series: 'paddock_store_utilization_percent{instance="a",limit="capacity"}', values: '10x60' }
      - { series: 'paddock_store_utilization_percent{instance="a",limit="objects"}', values: '81x20 95x40' }
      - { series: 'paddock_gateway_errors_total{instance="g",kind="write"}', values: '0x40 5x20' }
    promql_expr_test:
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockNearFull"}', value: 1 }
      - eval_time: 42m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockNearFull"}', value: 1 }
          - { labels: '{alertname="PaddockStoreFull"}', value: 1 }
          - { labels: '{alertname="PaddockRecoveryHeld"}', value: 1 }
          - { labels: '{alertname="PaddockGuestErrors"}', value: 1 }

  - name: a long roll of reboots is quiet, and what stays wrong after it is not
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_cluster_exception{code="MAINTENANCE",instance="a"}', values: '1x120 0x180' }
      - { series: 'paddock_cluster_slots{condition="degraded",instance="a"}', values: '900x300' }
      - { series: 'paddock_cluster_voters{instance="a"}', values: '3x300' }
      - { series: 'paddock_cluster_voters_voting{instance="a"}', values: '2x300' }
      - { series: 'paddock_cluster_exception{code="RECOVERY_PAUSED",instance="a"}', values: '1x300' }
      - { series: 'paddock_cluster_exception{code="BACKUP_OVERDUE",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="MIRROR_LAGGING",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="MIRROR_SPLIT",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="TOO_FEW_ZONES",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="UPGRADE_STUCK",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="ZONES_ASSUMED",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="HOST_SPANS_ZONES",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="OTHER_HISTORY",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="DISKS_NEED_CHECKING",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="DRIVES_SET_ASIDE",instance="a"}', values: '0x200 1x100' }
      - { series: 'paddock_cluster_exception{code="NODES_FLAPPING",instance="a"}', values: '0x200 1x100' }
    promql_expr_test:
      - eval_time: 2h
        expr: *firing
        exp_samples: []
      - eval_time: 4h1m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockLongDegraded"}', value: 1 }
          - { labels: '{alertname="PaddockVoterSilent"}', value: 1 }
          - { labels: '{alertname="PaddockRecoveryPaused"}', value: 1 }
          - { labels: '{alertname="PaddockBackupOverdue"}', value: 1 }
          - { labels: '{alertname="PaddockMirrorLagging"}', value: 1 }
          - { labels: '{alertname="PaddockMirrorSplit"}', value: 1 }
          - { labels: '{alertname="PaddockTooFewZones"}', value: 1 }
          - { labels: '{alertname="PaddockUpgradeStuck"}', value: 1 }
          - { labels: '{alertname="PaddockHostSpansZones"}', value: 1 }
          - { labels: '{alertname="PaddockZonesAssumed"}', value: 1 }
          - { labels: '{alertname="PaddockOtherHistory"}', value: 1 }
          - { labels: '{alertname="PaddockDisksNeedChecking"}', value: 1 }
          - { labels: '{alertname="PaddockDrivesSetAside"}', value: 1 }
          - { labels: '{alertname="PaddockNodesFlapping"}', value: 1 }

  - name: a disk goes bad
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_damaged_blocks_total{instance="a"}', values: '0x30 3x60' }
      - { series: 'paddock_gateway_request_seconds_bucket{le="0.131072"}', values: '0+1000x30 30900+900x60' }
      - { series: 'paddock_gateway_request_seconds_bucket{le="0.524288"}', values: '0+1000x91' }
      - { series: 'paddock_gateway_request_seconds_bucket{le="+Inf"}', values: '0+1000x91' }
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples: []
      - eval_time: 55m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockDamagedBlocks"}', value: 1 }
          - { labels: '{alertname="PaddockSlowRequests"}', value: 1 }

  - name: one drive of a node fails
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x10' }
      - { series: 'paddock_drive_failed{drive="n2/3",path="/dev/sdc",serial="ZA1X"}', values: '0 1x9' }
      - { series: 'paddock_drive_failed{drive="n2/4",path="/dev/sdd",serial="ZA1Y"}', values: '0x10' }
    alert_rule_test:
      - eval_time: 3m
        alertname: "PaddockDriveFailed"
        exp_alerts:
          - exp_labels: { severity: warning, drive: n2/3, path: /dev/sdc, serial: ZA1X }
            exp_annotations:
              summary: "The drive n2/3 has failed: /dev/sdc, serial ZA1X."
              runbook: runbooks.md#drives_failed

  - name: two nodes name the same broken link, and one a slow drive
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_culprit{instance="a",code="LINKS_BROKEN",name="n5"}', values: '1x3' }
      - { series: 'paddock_cluster_culprit{instance="b",code="LINKS_BROKEN",name="n5"}', values: '1x3' }
      - { series: 'paddock_cluster_culprit{instance="a",code="DRIVES_SLOW",name="n2/3"}', values: '1x3' }
      - { series: 'paddock_cluster_culprit{instance="a",code="LINKS_SLOW",name="n4"}', values: '1x3' }
    alert_rule_test:
      - eval_time: 1m
        alertname: "PaddockLinkSlow"
        exp_alerts:
          - exp_labels: { severity: warning, name: n4 }
            exp_annotations:
              summary: "The link of n4 is slow, or loses packets."
              runbook: runbooks.md#links_slow
      - eval_time: 1m
        alertname: "PaddockLinkBroken"
        exp_alerts:
          - exp_labels: { severity: warning, name: n5 }
            exp_annotations:
              summary: "A link of n5 passes heartbeats, but no data."
              runbook: runbooks.md#links_broken
      - eval_time: 1m
        alertname: "PaddockDriveSlow"
        exp_alerts:
          - exp_labels: { severity: warning, name: n2/3 }
            exp_annotations:
              summary: "The drive n2/3 is far slower than its like."
              runbook: runbooks.md#drives_slow

  - name: a host runs without its port for metrics
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_exception{instance="a",code="SERVICES_DOWN"}', values: '1x3' }
    alert_rule_test:
      - eval_time: 2m
        alertname: "PaddockServiceDown"
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A host runs without a listener or a file that its configuration names."
              runbook: runbooks.md#services_down

  - name: a credential has a month left
    interval: 1m
    input_series:
      - { series: 'paddock_cluster_quorum{instance="a"}', values: '1x300' }
      - { series: 'paddock_credential_expiry_timestamp_seconds{instance="a"}', values: '2595600x300' }
    promql_expr_test:
      - eval_time: 1h30m
        expr: *firing
        exp_samples: []
      - eval_time: 2h30m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="PaddockCredentialExpiring"}', value: 1 }
