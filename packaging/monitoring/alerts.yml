# Prometheus alert rules. Scrape all nodes of one cluster in one job whose name starts with "rwal".
# docs/monitoring.md says what to do for each alert.
groups:
  - name: rwal
    rules:
      - alert: RwalNotWritable
        expr: count by (job) (up{job=~"rwal.*"}) unless on (job) rwal_writable == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: The log confirms no commits.}
      - alert: RwalCatalogLogNotWritable
        expr: count by (job, log) (rwal_replica_synchronized) unless on (job, log) (rwal_primary_writable == 1 or rwal_replica_synchronized{initial="true"})
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The log {{ $labels.log }} confirms no commits."}
      - alert: RwalCatalogLogNearlyFull
        expr: max by (job, log) (rwal_primary_held_bytes{initial=""} / rwal_primary_budget_bytes) > 0.8
        labels: {severity: critical}
        annotations: {summary: "A consumer or the archive holds most of the budget of the log {{ $labels.log }}."}
      - alert: RwalCatalogLogsCannotFailOver
        expr: count by (job) (max by (job, log) (rwal_primary_can_fail_over{initial=""}) == 0)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The loss of one more node would stop {{ $value }} logs."}
      - alert: RwalNodeWaitsForCpu
        expr: quantile_over_time(0.5, rwal_scheduling_delay_seconds[2m]) > 0.03
        for: 1m
        labels: {severity: warning}
        annotations: {summary: A node often waits over 30 ms for a CPU.}
      - alert: RwalLossyLink
        expr: avg_over_time(rwal_link_loss_ratio[2m]) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The link to {{ $labels.peer }} loses over 1% of its packets."}
      - alert: RwalNodeNearlyFull
        expr: rwal_node_used_bytes / rwal_node_budget_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The logs of a node use most of its node_budget.}
      - alert: RwalNodeStopped
        expr: max by (job, instance) (rwal_node_info{role="stopped"})
        labels: {severity: critical}
        annotations: {summary: A node has stopped to protect its data.}
      - alert: RwalLogNearlyFull
        expr: >-
          max by (job) (rwal_log_held_bytes / rwal_log_budget_bytes > 0.8
          or rwal_log_held_bytes / rwal_log_budget_bytes > 0.6 and rwal_log_until_full_seconds < 60)
        labels: {severity: critical}
        annotations: {summary: A consumer or the archive holds most of log_budget.}
      - alert: RwalEngineInactive
        expr: max by (job, engine) (rwal_engine_active) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The engine {{ $labels.engine }} has no active instance."}
      - alert: RwalEngineNoFollower
        expr: >-
          max by (job, engine) (rwal_engine_current_followers) == 0
          and max by (job, engine) (rwal_engine_active) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "No current follower could take over the engine {{ $labels.engine }}."}
      - alert: RwalEngineDuplicateInstance
        expr: max by (job, engine) (rwal_engine_duplicate_instances) > 0
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "Several processes of the engine {{ $labels.engine }} have one instance name."}
      - alert: RwalCommitsRefused
        expr: sum by (job, reason) (rate(rwal_refused_commits_total{reason=~"overloaded|log_full|too_large"}[1m])) > 0
        labels: {severity: warning}
        annotations: {summary: The primary refuses commits.}
      - alert: RwalCannotFailOver
        expr: max by (job) (rwal_can_fail_over) == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: The loss of one more node would stop commits.}
      - alert: RwalNodeDown
        expr: up{job=~"rwal.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: A node does not answer scrapes.}
      - alert: RwalNodeNotSynchronized
        expr: rwal_synchronized == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: A node does not keep up with the primary.}
      - alert: RwalSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(rwal_commit_latency_seconds_bucket[1m]))) > 0.016
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The p99 commit latency exceeds 16 ms.}
      - alert: RwalSlowFlushes
        expr: histogram_quantile(0.99, rate(rwal_flush_latency_seconds_bucket[1m])) > 0.008
        for: 2m
        labels: {severity: warning}
        annotations: {summary: The p99 flush latency of a node exceeds 8 ms.}
      - alert: RwalFrequentEpochChanges
        expr: max by (job) (changes(rwal_epoch[10m])) > 6
        labels: {severity: warning}
        annotations: {summary: The epoch changed more than 6 times in 10 minutes.}
      - alert: RwalDamageRepaired
        expr: rwal_repairs_total > 0 unless rwal_repairs_total == rwal_repairs_total offset 1h
        labels: {severity: warning}
        annotations: {summary: A node repaired damaged data in the last hour.}
      - alert: RwalArchiveStalled
        expr: >-
          max by (job) (rwal_archived_lsn) < max by (job) (rwal_commit_lsn offset 1m)
          and on (job) (rwal_archive_configured == 1 or rwal_archived_lsn > 0)
        labels: {severity: warning}
        annotations: {summary: Commits that are older than a minute are not archived.}
      - alert: RwalArchiveOverridden
        expr: max by (job) (rwal_archive_overridden) == 1
        labels: {severity: warning}
        annotations: {summary: Commits may be discarded without being archived.}
      - alert: RwalCertificateExpiring
        expr: rwal_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate that a node reports expires within 30 days."}
      - alert: RwalProblemReported
        expr: rwal_problem{kind!~"engine_(inactive|no_follower|duplicate_instance)"} > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A node reports {{ $labels.kind }}. `rwal status` gives the remedy."}
