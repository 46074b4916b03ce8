# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: three nodes are healthy for half an hour, then lose one, then lose their leader
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark",instance="a"}', values: "1x60" }
      - { series: 'up{job="tidemark",instance="b"}', values: "1x60" }
      - { series: 'up{job="tidemark",instance="c"}', values: "1x30 0x30" }
      - { series: 'tidemark_ready{job="tidemark",instance="a"}', values: "1x50 0x10" }
      - { series: 'tidemark_ready{job="tidemark",instance="b"}', values: "1x50 0x10" }
      - { series: 'tidemark_ready{job="tidemark",instance="c"}', values: "1x30 stale" }
      - { series: 'tidemark_is_leader{job="tidemark",instance="a"}', values: "1x50 0x10" }
      - series: 'tidemark_possible_loss_info{job="tidemark",instance="a",first_revision="7",last_revision="9"}'
        values: "_x58 1x3"
    promql_expr_test:
      - { eval_time: 30m, expr: "ALERTS", exp_samples: [] }
      - eval_time: 40m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TidemarkNodeIsDown"}', value: 1 }
          - { labels: '{alertname="TidemarkIsOneFaultFromStopping"}', value: 1 }
      - eval_time: 59m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TidemarkIsOneFaultFromStopping"}', value: 1 }
          - { labels: '{alertname="TidemarkMayHaveLostWrites"}', value: 1 }

  - name: all five nodes die, and the pages stay until they are back
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark",instance="a"}', values: "1x9 0x1500 1x20" }
      - { series: 'up{job="tidemark",instance="b"}', values: "1x9 0x1500 1x20" }
      - { series: 'up{job="tidemark",instance="c"}', values: "1x9 0x1500 1x20" }
      - { series: 'up{job="tidemark",instance="d"}', values: "1x9 0x1500 1x20" }
      - { series: 'up{job="tidemark",instance="e"}', values: "1x9 0x1500 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="a"}', values: "1x9 stale _x1500 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="b"}', values: "1x9 stale _x1500 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="c"}', values: "1x9 stale _x1500 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="d"}', values: "1x9 stale _x1500 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="e"}', values: "1x9 stale _x1500 1x20" }
      - { series: 'tidemark_is_leader{job="tidemark",instance="a"}', values: "1x9 stale _x1500 1x20" }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples: []
      - eval_time: 12m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoLeader"}', value: 1 }
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TidemarkIsOneFaultFromStopping"}', value: 1 }
      - eval_time: 25h
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TidemarkIsOneFaultFromStopping"}', value: 1 }
      - eval_time: 25h20m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples: []

  - name: the nodes vanish from service discovery, so that nothing is even reported as down
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark",instance="a"}', values: "1x9 stale" }
      - { series: 'tidemark_ready{job="tidemark",instance="a"}', values: "1x9 stale" }
      - { series: 'tidemark_is_leader{job="tidemark",instance="a"}', values: "1x9 stale" }
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples: []
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TidemarkIsNotScraped"}', value: 1 }
      - eval_time: 26h
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        exp_samples:
          - { labels: '{alertname="TidemarkIsNotScraped"}', value: 1 }

  - name: each loss pages once, also during the page for another and after a long outage
    interval: 5m
    input_series:
      - series: 'tidemark_possible_loss_info{job="tidemark",instance="a",first_revision="0",last_revision="0"}'
        values: "0x11 stale"
      - series: 'tidemark_possible_loss_info{job="tidemark",instance="a",first_revision="7",last_revision="9"}'
        values: "_x12 1x11 stale"
      - series: 'tidemark_possible_loss_info{job="tidemark",instance="a",first_revision="20",last_revision="29"}'
        values: "_x24 1x119 stale _x119 1x23 stale"
      - series: 'tidemark_possible_loss_info{job="tidemark",instance="a",first_revision="40",last_revision="49"}'
        values: "_x420 1x24"
    promql_expr_test:
      - eval_time: 30m
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples: []
      - eval_time: 1h10m
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples:
          - { labels: '{last_revision="9"}', value: 1 }
      # The second loss is a new alert, though the first is still firing.
      - eval_time: 2h10m
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples:
          - { labels: '{last_revision="9"}', value: 1 }
          - { labels: '{last_revision="29"}', value: 1 }
      - eval_time: 9h
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples: []
      # The node is down from hour 12 to hour 22, and comes back with no new loss.
      - eval_time: 22h10m
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples: []
      # It is down from hour 24 to hour 35, and comes back from a recovery.
      - eval_time: 35h10m
        expr: count by (last_revision) (ALERTS{alertstate="firing",alertname="TidemarkMayHaveLostWrites"})
        exp_samples:
          - { labels: '{last_revision="49"}', value: 1 }

  - name: a node that halts pages at once, although the others serve
    interval: 1m
    input_series:
      - { series: 'tidemark_halted{job="tidemark",instance="a"}', values: "0x20" }
      - { series: 'tidemark_halted{job="tidemark",instance="b"}', values: "0x9 1x10" }
    promql_expr_test:
      - eval_time: 9m
        expr: &halted count by (instance) (ALERTS{alertstate="firing",alertname="TidemarkHasHalted",severity="page"})
        exp_samples: []
      - eval_time: 10m
        expr: *halted
        exp_samples:
          - { labels: '{instance="b"}', value: 1 }

  - name: a blank node is no second cluster, but a node of another cluster is
    interval: 1m
    input_series:
      - series: 'tidemark_cluster_info{job="tidemark",instance="a",cluster_id="aa"}'
        values: "1x30"
      - series: 'tidemark_cluster_info{job="tidemark",instance="b",cluster_id="0"}'
        values: "1x19 stale"
      - series: 'tidemark_cluster_info{job="tidemark",instance="b",cluster_id="bb"}'
        values: "_x20 1x10"
    promql_expr_test:
      - eval_time: 19m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkHasTwoClusterIds"})
        exp_samples: []
      - eval_time: 25m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkHasTwoClusterIds"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasTwoClusterIds"}', value: 1 }

  - name: a certificate nears its end, is replaced by a worse one and a broken one, and is renewed
    interval: 1m
    input_series:
      - series: 'tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="a",file="peer-cert-file"}'
        values: "1213200x119 86400x59 9000000x20"
      - { series: 'tidemark_certificate_reload_failed{job="tidemark",instance="a"}', values: "0x149 1x29 0x20" }
    promql_expr_test:
      - eval_time: 50m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkCert.*"})
        exp_samples: []
      - eval_time: 90m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkCert.*"})
        exp_samples:
          - { labels: '{alertname="TidemarkCertificateExpiresSoon"}', value: 1 }
      - eval_time: 170m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkCert.*"})
        exp_samples:
          - { labels: '{alertname="TidemarkCertificateExpiresSoon"}', value: 1 }
          - { labels: '{alertname="TidemarkCertificateIsAboutToExpire"}', value: 1 }
          - { labels: '{alertname="TidemarkCertificateWasNotReloaded"}', value: 1 }
      - eval_time: 190m
        expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"TidemarkCert.*"})
        exp_samples: []

  - name: a disk fills up, then a majority of them, and then one state hangs
    interval: 1m
    input_series:
      - { series: 'tidemark_disk_free_bytes{job="tidemark",instance="a"}', values: "1000x60 1000-10x95 50x30" }
      - { series: 'tidemark_disk_reserve_bytes{job="tidemark",instance="a"}', values: "100x190" }
      - { series: 'tidemark_nospace_alarm{job="tidemark",instance="a"}', values: "0x151 1x38" }
      - { series: 'tidemark_puts_refused{job="tidemark",instance="a"}', values: "0x160 1x29" }
      - { series: 'tidemark_state_stalled{job="tidemark",instance="a"}', values: "0x170 1x19" }
    promql_expr_test:
      - eval_time: 55m
        expr: &disk_alerts count by (alertname) (ALERTS{alertstate="firing",alertname=~".*(Disk|Puts|Stalled).*"})
        exp_samples: []
      - eval_time: 120m
        expr: *disk_alerts
        exp_samples:
          - { labels: '{alertname="TidemarkDiskIsFillingUp"}', value: 1 }
      - eval_time: 155m
        expr: *disk_alerts
        exp_samples:
          - { labels: '{alertname="TidemarkDiskIsFillingUp"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskIsFull"}', value: 1 }
      - eval_time: 175m
        expr: *disk_alerts
        exp_samples:
          - { labels: '{alertname="TidemarkDiskIsFillingUp"}', value: 1 }
          - { labels: '{alertname="TidemarkDiskIsFull"}', value: 1 }
          - { labels: '{alertname="TidemarkRefusesPuts"}', value: 1 }
          - { labels: '{alertname="TidemarkStateHasStalled"}', value: 1 }

  - name: a comparison finds rows that differ
    interval: 1m
    input_series:
      - { series: 'tidemark_differing_rows{job="tidemark",instance="a"}', values: "0x4 7x4" }
    promql_expr_test:
      - eval_time: 3m
        expr: &row_alerts count by (alertname) (ALERTS{alertstate="firing",alertname=~".*Rows.*"})
        exp_samples: []
      - eval_time: 6m
        expr: *row_alerts
        exp_samples:
          - { labels: '{alertname="TidemarkRowsDiffer"}', value: 1 }

  - name: a value is repaired within minutes, and later another is not
    interval: 1m
    input_series:
      - { series: 'tidemark_missing_values{job="tidemark",instance="a"}', values: "0x4 1x3 0x20 1x20" }
    promql_expr_test:
      - eval_time: 20m
        expr: &repair_alerts count by (alertname) (ALERTS{alertstate="firing",alertname=~".*Repair.*"})
        exp_samples: []
      - eval_time: 45m
        expr: *repair_alerts
        exp_samples:
          - { labels: '{alertname="TidemarkCannotRepairValues"}', value: 1 }

  - name: the archive's store goes down for a quarter of an hour, and the log drops entries meanwhile
    interval: 1m
    input_series:
      - { series: 'tidemark_ready{job="tidemark",instance="a"}', values: "1x200" }
      - { series: 'tidemark_archive_lag_seconds{job="tidemark",instance="a"}', values: "0x70 60+60x19 0x110" }
      - { series: 'tidemark_archive_alarm{job="tidemark",instance="a"}', values: "0x70 1x24 0x105" }
      - { series: 'tidemark_archive_in_gap{job="tidemark",instance="a"}', values: "0x90 1x4 0x105" }
      - { series: 'tidemark_archive_gaps{job="tidemark",instance="a"}', values: "0x90 1x110" }
    promql_expr_test:
      - { eval_time: 69m, expr: 'ALERTS{alertname=~"TidemarkArchive.*"}', exp_samples: [] }
      - eval_time: 88m
        expr: count by (alertname) (ALERTS{alertname=~"TidemarkArchive.*",alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TidemarkArchiveLags"}', value: 1 }
          - { labels: '{alertname="TidemarkArchiveFails"}', value: 1 }
      - eval_time: 120m
        expr: count by (alertname) (ALERTS{alertname=~"TidemarkArchive.*"})
        exp_samples: [{ labels: '{alertname="TidemarkArchiveHasAGap"}', value: 1 }]
      - { eval_time: 160m, expr: 'ALERTS{alertname=~"TidemarkArchive.*"}', exp_samples: [] }

  - name: backups stop, and the node that gave the last one restarts; an archive's bases stop too
    interval: 4m
    input_series:
      - { series: 'tidemark_last_backup_timestamp_seconds{job="a"}', values: "1x100 0x1400" }
      - { series: 'tidemark_last_backup_timestamp_seconds{job="b"}', values: "0x1500" }
      - { series: 'tidemark_archive_alarm{job="b"}', values: "0x1500" }
      - { series: 'tidemark_archive_index{job="b"}', values: "0+1x1500" }
      - { series: 'tidemark_archive_last_base_timestamp_seconds{job="b"}', values: "1x1500" }
    promql_expr_test:
      - { eval_time: 47h, expr: 'ALERTS{alertname=~".*NoRecent.*"}', exp_samples: [] }
      - eval_time: 90h
        expr: count by (alertname, job) (ALERTS{alertname=~".*NoRecent.*",alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="TidemarkHasNoRecentBackup",job="a"}', value: 1 }
          - { labels: '{alertname="TidemarkArchiveHasNoRecentBase",job="b"}', value: 1 }

  - name: of three voters and two learners, the learners are down at first, and later one voter
    interval: 1m
    input_series:
      - { series: 'up{job="tidemark",instance="a"}', values: "1x40" }
      - { series: 'up{job="tidemark",instance="b"}', values: "1x40" }
      - { series: 'up{job="tidemark",instance="c"}', values: "1x19 0x20" }
      - { series: 'up{job="tidemark",instance="d"}', values: "0x19 1x20" }
      - { series: 'up{job="tidemark",instance="e"}', values: "0x19 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="a"}', values: "1x40" }
      - { series: 'tidemark_ready{job="tidemark",instance="b"}', values: "1x40" }
      - { series: 'tidemark_ready{job="tidemark",instance="c"}', values: "1x19 stale" }
      - { series: 'tidemark_ready{job="tidemark",instance="d"}', values: "_x20 1x20" }
      - { series: 'tidemark_ready{job="tidemark",instance="e"}', values: "_x20 1x20" }
      - { series: 'tidemark_is_voter{job="tidemark",instance="a"}', values: "1x40" }
      - { series: 'tidemark_is_voter{job="tidemark",instance="b"}', values: "1x40" }
      - { series: 'tidemark_is_voter{job="tidemark",instance="d"}', values: "_x20 0x20" }
      - { series: 'tidemark_is_voter{job="tidemark",instance="e"}', values: "_x20 0x20" }
      - { series: 'tidemark_voters{job="tidemark",instance="a"}', values: "3x40" }
    alert_rule_test:
      - { eval_time: 15m, alertname: TidemarkIsOneFaultFromStopping, exp_alerts: [] }
      - eval_time: 35m
        alertname: TidemarkIsOneFaultFromStopping
        exp_alerts:
          - exp_labels: { job: tidemark, severity: page }
            exp_annotations: { summary: tidemark has no member to spare. }
