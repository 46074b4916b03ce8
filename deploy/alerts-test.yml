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
      - { series: 'tidemark_possible_loss{job="tidemark",instance="a"}', values: "0x57 1x3" }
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
