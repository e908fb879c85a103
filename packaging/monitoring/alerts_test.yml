# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy log at peak load
    interval: 15s
    input_series:
      - {series: 'up{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_writable{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_writable{job="rwal", instance="b"}', values: 0+0x40}
      - {series: 'rwal_can_fail_over{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_can_fail_over{job="rwal", instance="b"}', values: 0+0x40}
      - {series: 'rwal_synchronized{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_node_info{job="rwal", instance="a", role="primary"}', values: 1+0x40}
      - {series: 'rwal_problem{job="rwal", instance="a", kind="cannot_fail_over"}', values: 0+0x40}
      - {series: 'rwal_epoch{job="rwal", instance="a"}', values: 1+0x10 2+0x30}
      - {series: 'rwal_refused_commits_total{job="rwal", instance="a", reason="log_full"}', values: 7+0x40}
      - {series: 'rwal_repairs_total{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_commit_lsn{job="rwal", instance="a"}', values: 100+100x40}
      - {series: 'rwal_archived_lsn{job="rwal", instance="a"}', values: 90+100x40}
      - {series: 'rwal_archive_overridden{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_log_budget_bytes{job="rwal", instance="a"}', values: 100+0x40}
      - {series: 'rwal_log_held_bytes{job="rwal", instance="a"}', values: 20+0x40}
      - {series: 'rwal_log_until_full_seconds{job="rwal", instance="a"}', values: 15+0x40}
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="0.002"}', values: 0+100x40}
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="0.064"}', values: 0+100x40}
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="+Inf"}', values: 0+100x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="0.002"}', values: 0+100x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="0.064"}', values: 0+100x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - name: a log without an archive
    interval: 15s
    input_series:
      - {series: 'rwal_commit_lsn{job="rwal", instance="a"}', values: 100+100x40}
      - {series: 'rwal_archived_lsn{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_archive_configured{job="rwal", instance="a"}', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - name: an archive that never worked and a full etcd, both repaired after 3 minutes
    interval: 15s
    input_series:
      - {series: 'rwal_commit_lsn{job="rwal", instance="a"}', values: 100+0x40}
      - {series: 'rwal_archived_lsn{job="rwal", instance="a"}', values: 0+0x12 100+0x28}
      - {series: 'rwal_archive_configured{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_can_fail_over{job="rwal", instance="a"}', values: 0+0x12 1+0x28}
      - {series: 'rwal_problem{job="rwal", instance="a", kind="etcd_full"}', values: 1+0x12 stale}
    promql_expr_test:
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="RwalArchiveStalled"}', value: 1}
          - {labels: '{alertname="RwalCannotFailOver"}', value: 1}
          - {labels: '{alertname="RwalProblemReported", kind="etcd_full"}', value: 1}
      - expr: ALERTS
        eval_time: 210s
        exp_samples: []
  - name: all nodes are down
    interval: 15s
    input_series:
      - {series: 'up{job="rwal", instance="a"}', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalNotWritable"}', value: 1}
          - {labels: '{alertname="RwalNodeDown"}', value: 1}
  - name: a stop rule applied
    interval: 15s
    input_series:
      - {series: 'up{job="rwal", instance="a"}', values: 1+0x40}
      - {series: 'rwal_writable{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_can_fail_over{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_synchronized{job="rwal", instance="a"}', values: 0+0x40}
      - {series: 'rwal_problem{job="rwal", instance="a", kind="node_stopped"}', values: 1+0x40}
      - {series: 'rwal_node_info{job="rwal", instance="a", role="stopped"}', values: 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalNotWritable"}', value: 1}
          - {labels: '{alertname="RwalNodeStopped"}', value: 1}
          - {labels: '{alertname="RwalCannotFailOver"}', value: 1}
          - {labels: '{alertname="RwalNodeNotSynchronized"}', value: 1}
          - {labels: '{alertname="RwalProblemReported"}', value: 1}
  - name: a failing disk
    interval: 15s
    input_series:
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="0.002"}', values: 0+50x40}
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="0.064"}', values: 0+100x40}
      - {series: 'rwal_commit_latency_seconds_bucket{job="rwal", instance="a", le="+Inf"}', values: 0+100x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="0.002"}', values: 0+50x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="0.064"}', values: 0+100x40}
      - {series: 'rwal_flush_latency_seconds_bucket{job="rwal", instance="a", le="+Inf"}', values: 0+100x40}
      - {series: 'rwal_epoch{job="rwal", instance="a"}', values: 1+1x40}
      - {series: 'rwal_repairs_total{job="rwal", instance="a"}', values: 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalSlowCommits"}', value: 1}
          - {labels: '{alertname="RwalSlowFlushes"}', value: 1}
          - {labels: '{alertname="RwalFrequentEpochChanges"}', value: 1}
          - {labels: '{alertname="RwalDamageRepaired"}', value: 1}
  - name: the log fills quickly
    interval: 15s
    input_series:
      - {series: 'rwal_log_budget_bytes{job="rwal", instance="a"}', values: 100+0x40}
      - {series: 'rwal_log_held_bytes{job="rwal", instance="a"}', values: 65+0x40}
      - {series: 'rwal_log_until_full_seconds{job="rwal", instance="a"}', values: 10+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalLogNearlyFull"}', value: 1}
  - name: an archive outage has filled the log
    interval: 15s
    input_series:
      - {series: 'rwal_log_budget_bytes{job="rwal", instance="a"}', values: 100+0x40}
      - {series: 'rwal_log_held_bytes{job="rwal", instance="a"}', values: 95+0x40}
      - {series: 'rwal_log_until_full_seconds{job="rwal", instance="a"}', values: 1000+0x40}
      - {series: 'rwal_commit_lsn{job="rwal", instance="a"}', values: 100+0x40}
      - {series: 'rwal_archived_lsn{job="rwal", instance="a"}', values: 5+0x40}
      - {series: 'rwal_refused_commits_total{job="rwal", instance="a", reason="log_full"}', values: 0+9x40}
      - {series: 'rwal_archive_overridden{job="rwal", instance="a"}', values: 1+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalLogNearlyFull"}', value: 1}
          - {labels: '{alertname="RwalArchiveStalled"}', value: 1}
          - {labels: '{alertname="RwalCommitsRefused"}', value: 1}
          - {labels: '{alertname="RwalArchiveOverridden"}', value: 1}
  - name: one certificate expires in 29 days, and one in 31
    interval: 15s
    input_series:
      - {series: 'rwal_certificate_expiry_timestamp_seconds{job="rwal", certificate="node"}', values: 2505600+0x40}
      - {series: 'rwal_certificate_expiry_timestamp_seconds{job="rwal", certificate="etcd"}', values: 2678400+0x40}
    promql_expr_test:
      - expr: count by (alertname, certificate) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalCertificateExpiring", certificate="node"}', value: 1}
  - name: engines, while the primary moves from a to b after a minute
    interval: 15s
    input_series:
      - {series: 'rwal_engine_active{job="rwal", instance="a", engine="dead"}', values: 0+0x3 stale}
      - {series: 'rwal_engine_active{job="rwal", instance="b", engine="dead"}', values: _x4 0+0x20}
      - {series: 'rwal_engine_current_followers{job="rwal", instance="b", engine="dead"}', values: _x4 0+0x20}
      - {series: 'rwal_problem{job="rwal", instance="b", kind="engine_inactive"}', values: _x4 1+0x20}
      - {series: 'rwal_engine_active{job="rwal", instance="b", engine="single"}', values: _x4 1+0x20}
      - {series: 'rwal_engine_current_followers{job="rwal", instance="b", engine="single"}', values: _x4 0+0x20}
      - {series: 'rwal_engine_duplicate_instances{job="rwal", instance="b", engine="copied"}', values: _x4 1+0x20}
      - {series: 'rwal_engine_active{job="rwal", instance="b", engine="takeover"}', values: _x4 0 1+0x19}
      - {series: 'rwal_engine_current_followers{job="rwal", instance="b", engine="takeover"}', values: _x4 0+0x2 1+0x17}
    promql_expr_test:
      - expr: count by (alertname, engine) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="RwalEngineInactive", engine="dead"}', value: 1}
      - expr: count by (alertname, engine) (max_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="RwalEngineInactive", engine="dead"}', value: 1}
          - {labels: '{alertname="RwalEngineNoFollower", engine="single"}', value: 1}
          - {labels: '{alertname="RwalEngineDuplicateInstance", engine="copied"}', value: 1}
  - name: a cluster with many logs
    interval: 15s
    input_series:
      - {series: 'rwal_replica_synchronized{job="rwal", instance="a", log="default", initial="true"}', values: 1+0x40}
      - {series: 'rwal_replica_synchronized{job="rwal", instance="a", log="healthy"}', values: 1+0x40}
      - {series: 'rwal_primary_writable{job="rwal", instance="a", log="healthy"}', values: 1+0x40}
      - {series: 'rwal_primary_held_bytes{job="rwal", instance="a", log="healthy"}', values: 10+0x40}
      - {series: 'rwal_primary_budget_bytes{job="rwal", instance="a", log="healthy"}', values: 100+0x40}
      - {series: 'rwal_replica_synchronized{job="rwal", instance="b", log="without-primary"}', values: 0+0x40}
      - {series: 'rwal_primary_held_bytes{job="rwal", instance="a", log="held"}', values: 90+0x40}
      - {series: 'rwal_primary_budget_bytes{job="rwal", instance="a", log="held"}', values: 100+0x40}
      - {series: 'rwal_primary_can_fail_over{job="rwal", instance="a", log="held"}', values: 0+0x40}
      - {series: 'rwal_scheduling_delay_seconds{job="rwal", instance="a"}', values: 0.05+0x40}
      - {series: 'rwal_link_loss_ratio{job="rwal", instance="a", peer="b"}', values: 0.02+0x40}
      - {series: 'rwal_node_used_bytes{job="rwal", instance="a"}', values: 85+0x40}
      - {series: 'rwal_node_budget_bytes{job="rwal", instance="a"}', values: 100+0x40}
    promql_expr_test:
      - expr: count by (alertname, log) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="RwalCatalogLogNotWritable", log="without-primary"}', value: 1}
          - {labels: '{alertname="RwalCatalogLogNearlyFull", log="held"}', value: 1}
          - {labels: '{alertname="RwalNodeNearlyFull"}', value: 1}
          - {labels: '{alertname="RwalCatalogLogsCannotFailOver"}', value: 1}
          - {labels: '{alertname="RwalNodeWaitsForCpu"}', value: 1}
          - {labels: '{alertname="RwalLossyLink"}', value: 1}
