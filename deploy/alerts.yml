# Prometheus alert rules. They expect each group to be a job whose name starts with "interlock",
# which scrapes /metrics on every member's HTTP address.
#
# "page" means that clients are affected, or soon will be, or that one more failure would stop the
# group. "ticket" can wait for the morning. `interlock status` gives the reason behind any state.
groups:
  - name: interlock
    rules:
      - alert: InterlockTakesNoWrites
        expr: count by (job) (up{job=~"interlock.*"}) unless on (job) interlock_ready == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No member of {{ $labels.job }} takes writes
          description: >-
            A majority is down or cut off, or the group is waiting for members after a power cut.
            `interlock status` says which, and what to run.

      # A member that takes no writes does not count while another does.
      - alert: InterlockStalled
        expr: >-
          interlock_stall_seconds > 0 unless on (job, instance)
          (interlock_ready == 0 and on (job) interlock_ready == 1)
        labels: { severity: page }
        annotations:
          summary: "Writes wait on {{ $labels.instance }}, and nothing commits: {{ $labels.cause }}"
          description: "`interlock status` names the member, process or commit behind it."

      - alert: InterlockHasStalled
        expr: increase(interlock_stalls_total[5m]) > 0 and interlock_ready == 1
        labels: { severity: ticket }
        annotations:
          summary: Writes on {{ $labels.instance }} have stalled for over a second
          description: It may have ended between two scrapes. The member's log has its cause and length.

      - alert: InterlockHasNoMemberToSpare
        expr: >-
          sum by (job) (interlock_has_leader * (1 - interlock_suspect) unless interlock_replica == 1)
          == floor(max by (job) (interlock_voters > 2) / 2) + 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: One more failure would stop {{ $labels.job }}
          description: Only {{ $value }} members vote. Restart none of them; bring the others back.

      - alert: InterlockMemberStopped
        expr: interlock_state{state="stopped"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has stopped serving"
          description: Something local failed, and it has not healed by itself. Its log says what.

      - alert: InterlockSlotFallsBehind
        expr: >-
          max by (job, slot)
          (interlock_slot_retained_bytes / ignoring (slot) group_left interlock_slot_retention_bytes) > 0.5
        labels: { severity: page }
        annotations:
          summary: Replication slot {{ $labels.slot }} holds back over half of what it may
          description: Its consumer is slow or gone. Past replication.slot_retention the slot is lost.

      - alert: InterlockSlotIsLost
        expr: max by (job, slot) (interlock_slot_lost) == 1
        labels: { severity: ticket }
        annotations:
          summary: Replication slot {{ $labels.slot }} fell too far behind, and is lost
          description: Drop it, make a new one, and have its consumer copy the data again.

      - alert: InterlockVoidedACommit
        expr: max by (job) (increase(interlock_voided_commits_total[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} has rolled back a commit that no member could apply"
          description: It is saved, with its error, in the table interlock.voided.

      - alert: InterlockShedsLoad
        expr: sum by (job) (rate(interlock_aborts_total{cause="shed"}[1m])) > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} is turning transactions away"
          description: >-
            {{ $value | humanize }} a second get 53000. More is offered than the group can do, or
            long transactions are holding the pools.

      - alert: InterlockDiskFilling
        expr: predict_linear(interlock_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: { severity: page }
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within four hours
          description: All members store the same data, so the others may be close behind.

      - alert: InterlockHasNoCapacityToSpare
        expr: avg_over_time(max by (job) (interlock_utilization_without_one)[2m:15s]) > 1
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} could not lose a member and hold its load"
          description: >-
            The others would need {{ $value | humanizePercentage }} of their capacity. Restart none of
            them; add cores or members, or bring back one that is away.

      - alert: InterlockMemberDown
        expr: up{job=~"interlock.*"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Once the log no longer reaches back to it, it must fetch the whole database.

      - alert: InterlockMemberTakesNoWrites
        expr: >-
          interlock_ready == 0 unless interlock_transfer_done_bytes unless interlock_donating == 1
          unless (interlock_replica == 1 and on (job, instance) interlock_state{state="online"})
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs, but takes no writes"
          description: It is lagging, recovering or cut off from the majority.

      - alert: InterlockTransferStalled
        expr: changes(interlock_transfer_done_bytes[10m]) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The state transfer to {{ $labels.instance }} makes no progress
          description: Check its donor, and the network between them.

      - alert: InterlockMemberKeepsFailing
        expr: increase(interlock_failures_total[1h]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps failing and healing"
          description: Its log names each failure. Suspect its disk or its memory.

      - alert: InterlockElectionsRepeat
        expr: max by (job) (changes(interlock_term[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} keeps changing its leader"
          description: Each election pauses writes. Look for a bad link or a stalling disk.

      - alert: InterlockWritersPaced
        expr: max by (job) (avg_over_time(interlock_paced[5m])) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A majority of {{ $labels.job }} cannot apply as fast as clients write
          description: Commits are being held back, so that lag stays bounded.

      - alert: InterlockCommitsSlow
        expr: >-
          histogram_quantile(0.99,
            sum by (job, le) (rate(interlock_latency_seconds_bucket{stage="commit"}[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The slowest 1% of commits on {{ $labels.job }} take over 100 ms
          description: Compare interlock_log_flush_seconds_total and interlock_lag_seconds by member.

      - alert: InterlockManyConflicts
        expr: >-
          sum by (job, table) (rate(interlock_conflicts_total[5m]))
          > on (job) group_left clamp_min(sum by (job) (rate(interlock_commits_total[5m])), 10)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Table {{ $labels.table }} has more conflicts than {{ $labels.job }} has commits
          description: Send the transactions that write its hot rows as one statement or pipeline.

      - alert: InterlockCertificateExpiresSoon
        expr: >-
          interlock_certificate_expiry_timestamp_seconds{kind="member"} - time() < 60 * 86400
          or interlock_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The {{ $labels.kind }} certificate of {{ $labels.instance }} is due for renewal
          description: Use `interlock certificate issue` and `renew`. Neither restarts anything.

      - alert: InterlockCertificateExpires
        expr: interlock_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: page }
        annotations:
          summary: The {{ $labels.kind }} certificate of {{ $labels.instance }} has less than a week left
          description: >-
            Once it has expired, open connections go on but no new one is made. Renew it before you
            restart any member.

      # These three suit the default intervals in [archive].
      - alert: InterlockCannotBeRestored
        expr: >-
          max by (job) (interlock_archive_wal_timestamp_seconds * (interlock_archive_backup_timestamp_seconds > bool 0))
          < time() - 900
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The last 15 minutes of {{ $labels.job }} are in no archive that has a backup
          description: "`interlock status` says why. It is expected only during a group's first backup."

      - alert: InterlockArchiveBehind
        expr: interlock_archive_wal_timestamp_seconds < time() - 900 or interlock_archive_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} fails to archive, or is far behind with it"
          description: "`interlock status` says why. Past archive.queue_max it drops its WAL, and needs a new full backup."

      - alert: InterlockBackupOverdue
        expr: interlock_archive_backup_timestamp_seconds < time() - 30 * 3600
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: The newest backup of {{ $labels.instance }} is over 36 hours old, or there is none
          description: A restore must replay all WAL since. `interlock status` says why backups fail.
