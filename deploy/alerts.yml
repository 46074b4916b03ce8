# Prometheus rules. They expect each cluster to be scraped as a job of its own whose name starts
# with "tidemark". `tidemark status` says in words what a node is waiting for.
groups:
  - name: tidemark
    rules:
      # A node that is down exports nothing, so a rule that pages must not need its metrics. This
      # one starts from the clusters that were scraped in the last day, and exempts those with a leader.
      - alert: TidemarkHasNoLeader
        expr: |
          count by (job) (last_over_time(up{job=~"tidemark.*"}[1d]))
          unless max by (job) (tidemark_is_leader) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} takes no writes. Run tidemark status."
      - alert: TidemarkIsNotScraped
        expr: absent(up{job=~"tidemark.*"})
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Prometheus has no Tidemark target, so no other rule can fire."
      # Nodes report every loss for ever. Each loss is an alert of its own, which fires for
      # the six hours after Prometheus first sees it.
      - alert: TidemarkMayHaveLostWrites
        expr: |
          max by (job, first_revision, last_revision) (max_over_time(tidemark_possible_loss_info[6h])) == 1
          unless max by (job, first_revision, last_revision) (last_over_time(tidemark_possible_loss_info[15d] offset 6h))
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} may have lost the writes that it acknowledged with revisions {{ $labels.first_revision }} to {{ $labels.last_revision }}."
      - alert: TidemarkHasTwoClusterIds
        expr: count by (job) (count by (job, cluster_id) (tidemark_cluster_info{cluster_id!="0"})) > 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The nodes of {{ $labels.job }} belong to different clusters, so clients may see two ledgers."
      - alert: TidemarkHasHalted
        expr: tidemark_halted == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has stopped serving, and may hold writes that its cluster has lost. Run tidemark status."
      - alert: TidemarkKeepsDataSetAside
        expr: tidemark_set_aside_bytes > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps data that it gave up. tidemark status names the directories."
      # Learners make no majority. Where no node says how many vote, every target is taken for a voter.
      - alert: TidemarkIsOneFaultFromStopping
        expr: |
          count by (job) (up{job=~"tidemark.*"})
          unless sum by (job) (tidemark_ready unless tidemark_is_voter == 0)
            > floor((max by (job) (tidemark_voters > 0) or count by (job) (up{job=~"tidemark.*"})) / 2) + 1
          unless sum by (job) (tidemark_ready unless tidemark_is_voter == 0)
            == (max by (job) (tidemark_voters > 0) or count by (job) (up{job=~"tidemark.*"}))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} has no member to spare."
      - alert: TidemarkCertificateIsAboutToExpire
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: "A certificate in --{{ $labels.file }} of {{ $labels.instance }} has under two days left."
      - alert: TidemarkCertificateExpiresSoon
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A certificate in --{{ $labels.file }} of {{ $labels.instance }} has under 14 days left."
      - alert: TidemarkCertificateWasNotReloaded
        expr: tidemark_certificate_reload_failed == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use its new certificate files, and may not survive a restart. Its log says why."
      - alert: TidemarkNodeIsDown
        expr: up{job=~"tidemark.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its last message says why."
      - alert: TidemarkNodeIsNotReady
        expr: tidemark_ready == 0 unless (delta(tidemark_transfer_done_bytes[5m]) > 0 or delta(tidemark_transfer_checked_bytes[5m]) > 0)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is waiting, and receives no state. See its /readyz."
      - alert: TidemarkNodeStaysInDoubt
        expr: tidemark_doubt == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} may have lost the end of its log, and has not caught up."
      - alert: TidemarkDiskRots
        expr: increase(tidemark_corruptions_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damaged files. Check its disk."
      - alert: TidemarkCannotRepairValues
        expr: tidemark_missing_values > 0 or tidemark_damaged_files > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has damaged values that it cannot repair. Run tidemark status."
      - alert: TidemarkRowsDiffer
        expr: tidemark_differing_rows > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} stores other rows than another member. Replace no disk, and run tidemark status."
      - alert: TidemarkFollowerFallsBehind
        expr: tidemark_follower_lag_entries > 1e6 and delta(tidemark_follower_lag_entries[10m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.member }} is a million entries behind, and losing ground."
      - alert: TidemarkLeaderKeepsChanging
        expr: max by (job) (increase(tidemark_leader_changes_total[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} keeps electing. Look for a slow disk or a bad link."
      - alert: TidemarkWritesAreSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(tidemark_stage_seconds_bucket{stage="write"}[5m]))) > 0.005
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} is over 5 ms at p99. The dashboard shows which stage."
      - alert: TidemarkIsOverloaded
        expr: sum by (job) (rate(tidemark_refusals_total{cause="overloaded"}[5m])) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} is turning requests away."
  - name: tidemark-disks
    rules:
      - alert: TidemarkRefusesPuts
        expr: max by (job) (tidemark_puts_refused) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No majority of {{ $labels.job }} has disk space. Delete keys or make room."
      - alert: TidemarkDiskIsFull
        expr: tidemark_nospace_alarm == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is below its disk reserve. It resumes once there is room."
      - alert: TidemarkDiskIsFillingUp
        expr: |
          tidemark_disk_free_bytes < 3 * tidemark_disk_reserve_bytes
          or predict_linear(tidemark_disk_free_bytes[6h], 24 * 3600) < tidemark_disk_reserve_bytes
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is near its disk reserve, or will reach it within a day."
      - alert: TidemarkStateHasStalled
        expr: tidemark_state_stalled == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Work on the state of {{ $labels.instance }} hangs. See its /readyz, and check its disk."
  - name: tidemark-archive
    rules:
      # The writer knows best. The other members learn of its uploads a little later.
      - alert: TidemarkArchiveLags
        expr: min by (job) (tidemark_archive_lag_seconds and tidemark_ready == 1) > 10
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The archive of {{ $labels.job }} lacks the latest writes. See `tidemark status`, before the log drops them."
      - alert: TidemarkArchiveHasAGap
        expr: |
          max by (job) (tidemark_archive_in_gap) == 1
          or max by (job) (tidemark_archive_gaps) > max by (job) (tidemark_archive_gaps offset 1h)
        labels: { severity: page }
        annotations:
          summary: "Some revisions of {{ $labels.job }} cannot be restored. See `tidemark archive status`."
      - alert: TidemarkArchiveFails
        expr: tidemark_archive_alarm == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. Its /status says why."
      # A cluster without writes needs no new base.
      - alert: TidemarkArchiveHasNoRecentBase
        expr: |
          time() - max by (job) (tidemark_archive_last_base_timestamp_seconds) > 3 * 86400
          and max by (job) (tidemark_archive_index) > max by (job) (tidemark_archive_index offset 6h)
        for: 5h
        labels: { severity: ticket }
        annotations:
          summary: "The archive of {{ $labels.job }} has had no base for three days, so it is neither pruned nor quick to restore."
      # A node forgets the time when it restarts, so Prometheus has to remember it.
      - alert: TidemarkHasNoRecentBackup
        expr: |
          time() - max by (job) (max_over_time(tidemark_last_backup_timestamp_seconds[3d])) > 2 * 86400
          unless on (job) tidemark_archive_alarm
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has no archive, and has had no good backup for days."
