# Stories for `promtool test rules`. In a series, '1x2 0+5x2' is 1 1 1 0 5 10.
# Each check lists all the alerts that are firing, so one without samples says that none is.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: The only member that answers stops taking writes
    interval: 1m
    input_series:
      - { series: 'up{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'interlock_ready{job="interlock",instance="a"}', values: '1x2 0x17' }
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
      - expr: *firing
        eval_time: 3m30s
        exp_samples:
          - { labels: '{alertname="InterlockTakesNoWrites"}', value: 1 }
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="InterlockTakesNoWrites"}', value: 1 }
          - { labels: '{alertname="InterlockMemberTakesNoWrites"}', value: 1 }

  - name: One member takes no writes, and another is fetching the database
    interval: 1m
    input_series:
      - { series: 'up{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'interlock_ready{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'interlock_ready{job="interlock",instance="b"}', values: '1x2 0x17' }
      - { series: 'interlock_ready{job="interlock",instance="c"}', values: '0x20' }
      - { series: 'interlock_transfer_done_bytes{job="interlock",instance="c"}', values: '0+1000x20' }
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="InterlockMemberTakesNoWrites"}', value: 1 }

  - name: A member that is cut off stalls, then one that takes writes, and then none takes any
    interval: 15s
    input_series:
      - { series: 'interlock_ready{job="interlock",instance="a"}', values: '1x7 0x3' }
      - { series: 'interlock_stall_seconds{job="interlock",instance="a",cause="fence"}', values: '0x3 5 stale' }
      - { series: 'interlock_ready{job="interlock",instance="b"}', values: '0x11' }
      - { series: 'interlock_stall_seconds{job="interlock",instance="b",cause="no_quorum"}', values: '1+15x11' }
    promql_expr_test:
      - expr: *firing
        eval_time: 45s
      - expr: &stalled group by (instance, cause) (ALERTS{alertname="InterlockStalled"})
        eval_time: 1m
        exp_samples:
          - { labels: '{instance="a",cause="fence"}', value: 1 }
      - expr: *firing
        eval_time: 1m30s
      - expr: *stalled
        eval_time: 2m
        exp_samples:
          - { labels: '{instance="b",cause="no_quorum"}', value: 1 }

  - name: A stall begins and ends between two scrapes
    interval: 1m
    input_series:
      - { series: 'interlock_ready{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'interlock_stalls_total{job="interlock",instance="a"}', values: '0x4 1x15' }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="InterlockHasStalled"}', value: 1 }
      - expr: *firing
        eval_time: 11m

  - name: The consumer of a slot stalls
    interval: 1m
    input_series:
      - { series: 'interlock_slot_retention_bytes{job="interlock",instance="a"}', values: '100x20' }
      - { series: 'interlock_slot_retained_bytes{job="interlock",instance="a",slot="s"}', values: '0+10x10 0x9' }
      - { series: 'interlock_slot_lost{job="interlock",instance="a",slot="s"}', values: '0x10 1x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="InterlockSlotFallsBehind"}', value: 1 }
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="InterlockSlotIsLost"}', value: 1 }

  - name: A commit is voided
    interval: 1m
    input_series:
      - { series: 'interlock_voided_commits_total{job="interlock",instance="a"}', values: '0x4 1x20' }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="InterlockVoidedACommit"}', value: 1 }
      - expr: *firing
        eval_time: 16m

  - name: A transfer comes to a halt
    interval: 1m
    input_series:
      - { series: 'interlock_transfer_done_bytes{job="interlock",instance="a"}', values: '0+1000x10 10000x30' }
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - { labels: '{alertname="InterlockTransferStalled"}', value: 1 }

  - name: One of three loses its leader
    interval: 1m
    input_series:
      - { series: 'interlock_voters{job="interlock",instance="a"}', values: '3x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="a"}', values: '1x9' }
      - { series: 'interlock_suspect{job="interlock",instance="a"}', values: '0x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="b"}', values: '1x9' }
      - { series: 'interlock_suspect{job="interlock",instance="b"}', values: '0x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="c"}', values: '1x4 0x4' }
      - { series: 'interlock_suspect{job="interlock",instance="c"}', values: '0x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="InterlockHasNoMemberToSpare"}', value: 1 }

  - name: One of three stays a suspect
    interval: 1m
    input_series:
      - { series: 'interlock_voters{job="interlock",instance="a"}', values: '3x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="a"}', values: '1x9' }
      - { series: 'interlock_suspect{job="interlock",instance="a"}', values: '0x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="b"}', values: '1x9' }
      - { series: 'interlock_suspect{job="interlock",instance="b"}', values: '0x9' }
      - { series: 'interlock_has_leader{job="interlock",instance="c"}', values: '1x9' }
      - { series: 'interlock_suspect{job="interlock",instance="c"}', values: '0x4 1x4' }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="InterlockHasNoMemberToSpare"}', value: 1 }

  - name: A member stops for a moment, and later for good
    interval: 1m
    input_series:
      - { series: 'interlock_state{job="interlock",instance="a",state="stopped"}', values: '_ 1 stale _x3 1x3' }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="InterlockMemberStopped"}', value: 1 }

  - name: A few transactions are shed, and then many
    interval: 15s
    input_series:
      - { series: 'interlock_aborts_total{job="interlock",instance="a",cause="shed"}', values: '0+7x20 290+150x20' }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="InterlockShedsLoad"}', value: 1 }

  - name: One disk has days left, and another begins to fill
    interval: 1m
    input_series:
      - { series: 'interlock_disk_free_bytes{job="interlock",instance="a"}', values: '10000-1x150' }
      - { series: 'interlock_disk_free_bytes{job="interlock",instance="b"}', values: '1000x60 995-5x89' }
    promql_expr_test:
      - expr: *firing
        eval_time: 70m
      - expr: *firing
        eval_time: 150m
        exp_samples:
          - { labels: '{alertname="InterlockDiskFilling"}', value: 1 }

  - name: A burst passes, and then the load outgrows the group while its leader changes
    interval: 1m
    input_series:
      - { series: 'interlock_utilization_without_one{job="interlock",instance="a"}', values: '0.6x2 1.4 0.6x5 1.2x2 0x9' }
      - { series: 'interlock_utilization_without_one{job="interlock",instance="b"}', values: '0x12 1.2x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="InterlockHasNoCapacityToSpare"}', value: 1 }

  - name: A member does not answer
    interval: 1m
    input_series:
      - { series: 'up{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'interlock_ready{job="interlock",instance="a"}', values: '1x20' }
      - { series: 'up{job="interlock",instance="b"}', values: '1x2 0x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="InterlockMemberDown"}', value: 1 }

  - name: A member fails a third time in an hour
    interval: 1m
    input_series:
      - { series: 'interlock_failures_total{job="interlock",instance="a"}', values: '0x9 1x9 2x9 3x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
      - expr: *firing
        eval_time: 31m
        exp_samples:
          - { labels: '{alertname="InterlockMemberKeepsFailing"}', value: 1 }

  - name: Three elections, and then many
    interval: 1m
    input_series:
      - { series: 'interlock_term{job="interlock",instance="a"}', values: '1+1x3 4x20 5+1x7' }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - { labels: '{alertname="InterlockElectionsRepeat"}', value: 1 }

  - name: Writers are paced for a minute, and then all the time
    interval: 1m
    input_series:
      - { series: 'interlock_paced{job="interlock",instance="a"}', values: '0x4 1 0x9 1x14' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - { labels: '{alertname="InterlockWritersPaced"}', value: 1 }

  - name: One commit in a thousand is slow, and then one in ten
    interval: 1m
    input_series:
      - { series: 'interlock_latency_seconds_bucket{job="interlock",instance="a",stage="commit",le="0.1"}', values: '0+999x15 15885+900x19' }
      - { series: 'interlock_latency_seconds_bucket{job="interlock",instance="a",stage="commit",le="0.25"}', values: '0+1000x35' }
      - { series: 'interlock_latency_seconds_bucket{job="interlock",instance="a",stage="commit",le="+Inf"}', values: '0+1000x35' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - { labels: '{alertname="InterlockCommitsSlow"}', value: 1 }

  - name: Conflicts come to outnumber commits
    interval: 1m
    input_series:
      - { series: 'interlock_commits_total{job="interlock",instance="a"}', values: '0+6000x45' }
      - { series: 'interlock_conflicts_total{job="interlock",instance="a",table="seat"}', values: '0+3000x20 72000+12000x24' }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
      - expr: *firing
        eval_time: 42m
        exp_samples:
          - { labels: '{alertname="InterlockManyConflicts"}', value: 1 }

  - name: A certificate of the kind "member" has 60 days and five minutes left
    interval: 1m
    input_series:
      - { series: 'interlock_certificate_expiry_timestamp_seconds{job="interlock",instance="a",kind="member"}', values: '5184300x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="InterlockCertificateExpiresSoon"}', value: 1 }

  - name: A certificate of the kind "clients" has 21 days and five minutes left
    interval: 1m
    input_series:
      - { series: 'interlock_certificate_expiry_timestamp_seconds{job="interlock",instance="a",kind="clients"}', values: '1814700x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="InterlockCertificateExpiresSoon"}', value: 1 }

  - name: A certificate of the kind "member" has 7 days and five minutes left
    interval: 1m
    input_series:
      - { series: 'interlock_certificate_expiry_timestamp_seconds{job="interlock",instance="a",kind="member"}', values: '605100x9' }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="InterlockCertificateExpiresSoon"}', value: 1 }
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="InterlockCertificateExpiresSoon"}', value: 1 }
          - { labels: '{alertname="InterlockCertificateExpires"}', value: 1 }

  - name: One member stops archiving, and an hour later so does the other
    interval: 1m
    input_series:
      - { series: 'interlock_archive_wal_timestamp_seconds{job="interlock",instance="a"}', values: '0+60x10 600x100' }
      - { series: 'interlock_archive_wal_timestamp_seconds{job="interlock",instance="b"}', values: '0+60x70 4200x40' }
      - { series: 'interlock_archive_backup_timestamp_seconds{job="interlock",instance="a"}', values: '1x110' }
      - { series: 'interlock_archive_backup_timestamp_seconds{job="interlock",instance="b"}', values: '1x110' }
    promql_expr_test:
      - expr: *firing
        eval_time: 29m
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="InterlockArchiveBehind"}', value: 1 }
      - expr: *firing
        eval_time: 100m
        exp_samples:
          - { labels: '{alertname="InterlockArchiveBehind"}', value: 1 }
          - { labels: '{alertname="InterlockCannotBeRestored"}', value: 1 }

  - name: A backup that is 30 hours old is not followed by another
    interval: 4m
    input_series:
      - { series: 'interlock_archive_backup_timestamp_seconds{job="interlock",instance="a"}', values: '-108000x110' }
    promql_expr_test:
      - expr: *firing
        eval_time: 5h50m
      - expr: *firing
        eval_time: 6h10m
        exp_samples:
          - { labels: '{alertname="InterlockBackupOverdue"}', value: 1 }
