# Alert rules for Prometheus. They expect one cluster, scraped as the job "fencepost".
# "page" needs someone now, like an alarm in `fencepost status`. "ticket" can wait a little.
groups:
  - name: fencepost-nodes
    rules:
      - alert: FencepostNodeDown
        expr: up{job="fencepost"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it, and stop no other node until it is back."
          runbook: docs/recovery.md#a-nodes-disk-is-empty-old-or-damaged
      - alert: FencepostClusterUnseen
        expr: absent(fencepost_replica_leading)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node with a shard answers Prometheus, so no other alert can be trusted.
          runbook: docs/recovery.md#recovery
      - alert: FencepostShardWithoutLeader
        expr: max by (shard) (fencepost_replica_leading) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its entities can be neither read nor updated."
          runbook: docs/recovery.md#a-node-waits-for-another
      - alert: FencepostNodeWaiting
        expr: max by (instance) (fencepost_replica_waiting) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has restarted, and waits to hear from another node before it votes."
          runbook: docs/recovery.md#a-node-waits-for-another
      - alert: FencepostNodeSick
        expr: fencepost_sick == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is sick, and leaves its shards to the others. Stop no other node."
          runbook: docs/recovery.md#a-node-is-sick
      - alert: FencepostCertificateExpires
        expr: fencepost_certificate_left_seconds < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.instance }}, of its CA or of a caller ends soon. Status names it."
          runbook: docs/security.md#renewing-certificates
      - alert: FencepostNodeUnfit
        expr: fencepost_unfit == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is slow or cannot reach a database, and leaves the lead to the others."
          runbook: docs/recovery.md#a-node-is-slow
      - alert: FencepostFrequentElections
        expr: max by (shard) (delta(fencepost_replica_term[10m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "Shard {{ $labels.shard }} keeps electing leaders. Look for a bad link, a slow disk or a starved node."
          runbook: docs/recovery.md#a-node-is-sick
      - alert: FencepostDiskTooSmall
        expr: fencepost_records_bytes > 0.8 * fencepost_records_capacity_bytes
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The records of {{ $labels.instance }} are outgrowing its disk. Add space, or add nodes."
          runbook: docs/recovery.md#a-disk-is-nearly-full
      - alert: FencepostDiskLow
        expr: fencepost_disk_free_bytes < 3 * fencepost_disk_reserve_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B left. Free or add space."
          runbook: docs/recovery.md#a-disk-is-nearly-full
      - alert: FencepostDiskFull
        expr: fencepost_disk_short == 1
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is below its reserve, and takes no more writes."
          runbook: docs/recovery.md#a-disk-is-nearly-full
      - alert: FencepostSlowSyncs
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(fencepost_sync_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The slowest 1% of syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }}."
          runbook: docs/recovery.md#a-node-is-sick

  - name: fencepost-updates
    rules:
      - alert: FencepostSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(fencepost_wait_seconds_bucket{operation="commit"}[5m]))) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The slowest 1% of commits take {{ $value | humanizeDuration }}. Look at the syncs and the processors."
          runbook: docs/architecture.md#overload
      - alert: FencepostRequestsTurnedAway
        expr: sum(rate(fencepost_turned_away_requests_total[2m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanize }} requests a second get BUSY or BACKLOG_FULL."
          runbook: docs/architecture.md#overload
      - alert: FencepostReceiptsNearBudget
        expr: max by (shard) (fencepost_receipts_bytes) / (max by (shard) (fencepost_receipts_budget_bytes) > 0) > 0.9
        labels: { severity: page }
        annotations:
          summary: "The receipts of shard {{ $labels.shard }} fill {{ $value | humanizePercentage }} of their budget."
          runbook: docs/recovery.md#receipts-fill-their-budget

  - name: fencepost-databases
    rules:
      - alert: FencepostDatabaseDown
        expr: max by (database) (fencepost_queue_down) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.database }} is down, and its updates are kept for it. Bring it back."
          runbook: docs/recovery.md#a-database-is-down
      - alert: FencepostDatabaseLagging
        # A database that is down, or has parked updates, has an alert of its own. A paused one has not.
        expr: >-
          max by (database) (fencepost_queue_oldest_seconds) > 300
          unless on (database) (fencepost_queue_down == 1 or fencepost_queue_parked > 0)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.database }} is {{ $value | humanizeDuration }} behind. See whether it is paused, capped or slow."
          runbook: docs/recovery.md#a-database-is-down
      - alert: FencepostBacklogHalfFull
        expr: max by (database) (fencepost_queue_pending_bytes / (fencepost_queue_budget_bytes > 0)) > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The backlog of {{ $labels.database }} fills {{ $value | humanizePercentage }} of its budget."
          runbook: docs/recovery.md#a-backlog-fills-its-budget
      - alert: FencepostBacklogNearlyFull
        expr: max by (database) (fencepost_queue_pending_bytes / (fencepost_queue_budget_bytes > 0)) > 0.9
        labels: { severity: page }
        annotations:
          summary: "The backlog of {{ $labels.database }} fills {{ $value | humanizePercentage }} of its budget. At 100%, its updates are refused."
          runbook: docs/recovery.md#a-backlog-fills-its-budget
      - alert: FencepostUpdatesParked
        expr: sum by (database) (fencepost_queue_parked) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The updates of {{ $value }} entities are held back from {{ $labels.database }}."
          runbook: docs/recovery.md#entities-are-parked
      - alert: FencepostUpdatesLost
        expr: max by (database) (fencepost_queue_losses) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.database }} will never get some acknowledged updates. Give its department the list, and accept it."
          runbook: docs/repairs.md#lost-updates
      - alert: FencepostDatabaseWentBack
        expr: max by (database) (fencepost_queue_restore_alarm) == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.database }} lacks updates that it once confirmed. Rewind it, verify it, and then resync it."
          runbook: docs/recovery.md#a-database-was-restored-from-a-backup
      - alert: FencepostFenceTableMissing
        expr: max by (database) (fencepost_fence_missing) == 1
        labels: { severity: page }
        annotations:
          summary: "The fence table of {{ $labels.database }} is missing, so its updates are kept for it."
          runbook: docs/recovery.md#a-fence-table-is-missing
