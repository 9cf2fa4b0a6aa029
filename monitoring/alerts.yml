# Prometheus alerts for one cluster. A reboot within its grace period raises none of them.
# `critical` means that guests are affected or data is at risk now; `warning` can wait for the morning.
groups:
  - name: paddock-critical
    rules:
      - alert: PaddockNoQuorum
        expr: max(paddock_cluster_quorum) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The cluster has no quorum, so all I/O is waiting."
          runbook: runbooks.md#no_quorum

      - alert: PaddockUnseen
        expr: absent(paddock_cluster_quorum)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No node reports the cluster's state to Prometheus."
          runbook: runbooks.md#no_quorum

      - alert: PaddockDataLost
        expr: max(paddock_cluster_exception{code="DATA_LOST"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Some data has too few copies left."
          runbook: runbooks.md#data_lost

      - alert: PaddockDisksNeedChecking
        expr: max(paddock_cluster_exception{code="DISKS_NEED_CHECKING"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Some disks may have lost data, and no operator has acknowledged that."
          runbook: runbooks.md#disks_need_checking

      - alert: PaddockDrivesSetAside
        expr: max(paddock_cluster_exception{code="DRIVES_SET_ASIDE"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A drive that was given up is back, and may have the last copy of lost writes."
          runbook: runbooks.md#drives_set_aside

      - alert: PaddockOtherHistory
        expr: max(paddock_cluster_exception{code="OTHER_HISTORY"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A host has shown changes that this cluster has lost, or has never had."
          runbook: runbooks.md#other_history

      - alert: PaddockDisksStalled
        expr: max(paddock_cluster_disks_stalled) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} disks have too few running copies, and their guests are waiting."
          runbook: runbooks.md#disks_stalled

      - alert: PaddockGuestWaiting
        expr: >
          max(paddock_cluster_longest_wait_seconds) > 10
          unless max(paddock_cluster_disks_stalled) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A guest's request is unanswered, although its disk has enough copies."
          runbook: runbooks.md#slow-or-failing-io

      - alert: PaddockGuestErrors
        expr: sum by (instance) (increase(paddock_gateway_errors_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Guests on {{ $labels.instance }} were answered with errors."
          runbook: runbooks.md#slow-or-failing-io

      - alert: PaddockRecoveryHeld
        expr: max(paddock_cluster_exception{code="RECOVERY_HELD"}) == 1
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Missing copies are not being made, for lack of space."
          runbook: runbooks.md#recovery_held

      - alert: PaddockStoreFull
        expr: paddock_store_utilization_percent > 93
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is about to refuse writes: it has nearly reached its limit on {{ $labels.limit }}."
          runbook: runbooks.md#near_full

  - name: paddock-warning
    rules:
      - alert: PaddockGraceEnding
        expr: min(paddock_cluster_grace_left_seconds) < 120
        labels: { severity: warning }
        annotations:
          summary: "A node is still away, and its data is about to be copied elsewhere."
          runbook: runbooks.md#nodes_away

      - alert: PaddockNodesOut
        expr: max(paddock_cluster_exception{code="NODES_OUT"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A node has run out of grace, and its copies are being made anew."
          runbook: runbooks.md#nodes_out

      - alert: PaddockDriveFailed
        expr: paddock_drive_failed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The drive {{ $labels.drive }} has failed: {{ $labels.path }}{{ with $labels.serial }}, serial {{ . }}{{ end }}."
          runbook: runbooks.md#drives_failed

      - alert: PaddockServiceDown
        expr: max(paddock_cluster_exception{code="SERVICES_DOWN"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A host runs without a listener or a file that its configuration names."
          runbook: runbooks.md#services_down

      - alert: PaddockLinkBroken
        expr: max by (name) (paddock_cluster_culprit{code="LINKS_BROKEN"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "A link of {{ $labels.name }} passes heartbeats, but no data."
          runbook: runbooks.md#links_broken

      - alert: PaddockLinkSlow
        expr: max by (name) (paddock_cluster_culprit{code="LINKS_SLOW"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The link of {{ $labels.name }} is slow, or loses packets."
          runbook: runbooks.md#links_slow

      - alert: PaddockDriveSlow
        expr: max by (name) (paddock_cluster_culprit{code="DRIVES_SLOW"}) == 1
        labels: { severity: warning }
        annotations:
          summary: "The drive {{ $labels.name }} is far slower than its like."
          runbook: runbooks.md#drives_slow

      - alert: PaddockLongDegraded
        expr: >
          max(paddock_cluster_slots{condition="degraded"}) > 0
          unless max(paddock_cluster_exception{code="MAINTENANCE"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Some data has lacked a copy for an hour."
          runbook: runbooks.md#writes_missed

      - alert: PaddockVoterSilent
        expr: >
          max(paddock_cluster_voters - paddock_cluster_voters_voting) > 0
          unless max(paddock_cluster_exception{code="MAINTENANCE"}) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A voter has not voted for half an hour, so the quorum has less slack."
          runbook: runbooks.md#voters_healing

      - alert: PaddockNearFull
        expr: max(paddock_cluster_exception{code="NEAR_FULL"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A node is over 80% of its capacity, its file system or its objects."
          runbook: runbooks.md#near_full

      - alert: PaddockTooFewZones
        expr: max(paddock_cluster_exception{code="TOO_FEW_ZONES"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nodes serve in fewer than three zones."
          runbook: runbooks.md#too_few_zones

      - alert: PaddockHostSpansZones
        expr: max(paddock_cluster_exception{code="HOST_SPANS_ZONES"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nodes of one host are in different zones."
          runbook: runbooks.md#host_spans_zones

      - alert: PaddockZonesAssumed
        expr: max(paddock_cluster_exception{code="ZONES_ASSUMED"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nodes in virtual machines have no named zone, and may share a physical host."
          runbook: runbooks.md#zones_assumed

      - alert: PaddockNodesFlapping
        expr: max(paddock_cluster_exception{code="NODES_FLAPPING"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A node keeps rejoining without catching up."
          runbook: runbooks.md#nodes_flapping

      - alert: PaddockUpgradeStuck
        expr: max(paddock_cluster_exception{code=~"UPGRADE_STUCK|FORMAT_TOO_OLD"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The cluster cannot finish its upgrade."
          runbook: runbooks.md#upgrade_stuck

      - alert: PaddockRecoveryPaused
        expr: max(paddock_cluster_exception{code="RECOVERY_PAUSED"}) == 1
        for: 4h
        labels: { severity: warning }
        annotations:
          summary: "Recovery has been paused for four hours."
          runbook: runbooks.md#recovery_paused

      - alert: PaddockBackupOverdue
        expr: max(paddock_cluster_exception{code="BACKUP_OVERDUE"}) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A disk's backup is half a period late, or its runner has stopped."
          runbook: runbooks.md#backup_overdue

      - alert: PaddockMirrorLagging
        expr: max(paddock_cluster_exception{code="MIRROR_LAGGING"}) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A standby is further behind than its mirror allows, or a runner has stopped."
          runbook: runbooks.md#mirror_lagging

      - alert: PaddockMirrorSplit
        expr: max(paddock_cluster_exception{code="MIRROR_SPLIT"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Guests can write the same disks at both sites."
          runbook: runbooks.md#mirror_split

      - alert: PaddockSlowRequests
        expr: histogram_quantile(0.99, sum by (le) (rate(paddock_gateway_request_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "One request in a hundred takes over 250 ms."
          runbook: runbooks.md#slow-or-failing-io

      - alert: PaddockDamagedBlocks
        expr: increase(paddock_damaged_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A drive of {{ $labels.instance }} has returned damaged blocks."
          runbook: runbooks.md#damaged-blocks

      - alert: PaddockProcessDown
        expr: up{job="paddock"} == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not answered for longer than a reboot takes."
          runbook: runbooks.md#nodes_away

      - alert: PaddockCredentialExpiring
        expr: paddock_credential_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days."
          runbook: runbooks.md#credentials
