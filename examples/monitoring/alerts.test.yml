rule_files: [alerts.yml]
tests:
  - name: a short restart wakes no one
    interval: 1m
    input_series:
      - { series: 'tollgate_ready{instance="a"}', values: 1x20 }
      - { series: 'tollgate_leading{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 0x13 1x1 }
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_age_seconds{instance="b"}', values: 0x13 60x1 }
      - { series: 'tollgate_ready{instance="b"}', values: 1x13 0x1 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: one of many is out
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_ready{instance="a"}', values: 1x20 }
      - { series: 'tollgate_leading{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 99x20 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateValidatorsOut"}', value: 1 }

  - name: one of four is out
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_ready{instance="a"}', values: 1x20 }
      - { series: 'tollgate_leading{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 1x20 }
      - { series: 'up{job="tollgate",instance="b"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateValidatorsOut"}', value: 1 }
          - { labels: '{alertname="TollgateNoVoteToSpare"}', value: 1 }
          - { labels: '{alertname="TollgateNotServing"}', value: 1 }

  - name: the old leader is scraped after its term, and the new one before its own
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_ready{instance="a"}', values: 1x6 }
      - { series: 'tollgate_leading{instance="a"}', values: 1 0 0 0 1 0 0 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 1x6 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 1x5 0 }
      - { series: 'tollgate_ready{instance="b"}', values: 1x6 }
      - { series: 'tollgate_leading{instance="b"}', values: 0 0 1 0 0 0 1 }
      - { series: 'tollgate_validators_out{instance="b"}', values: 1x5 0 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TollgateNoVoteToSpare"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []

  - name: one that is cut off does not speak for the network
    interval: 1m
    input_series:
      - { series: 'tollgate_ready{instance="a"}', values: 1x20 }
      - { series: 'tollgate_leading{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 99x20 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 1x20 }
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_validators_out{instance="b"}', values: 299x20 }
      - { series: 'tollgate_leading{instance="b"}', values: 1x20 }
      - { series: 'tollgate_ready{instance="b"}', values: 0x20 }
      - { series: 'tollgate_age_seconds{instance="b"}', values: 0+60x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateValidatorsOut"}', value: 1 }
          - { labels: '{alertname="TollgateNotServing"}', value: 1 }

  - name: all vote, but one cannot keep up
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_ready{instance="a"}', values: 1x20 }
      - { series: 'tollgate_ready{instance="b"}', values: 1x20 }
      - { series: 'tollgate_ready{instance="c"}', values: 1x20 }
      - { series: 'tollgate_validators_out_max{instance="a"}', values: 1x20 }
      - { series: 'tollgate_validators_out{instance="a"}', values: 0x20 }
      - { series: 'tollgate_validators_spare{instance="a"}', values: 0x20 }
      - { series: 'tollgate_validators_spare{instance="b"}', values: 1x10 0x10 }
      - { series: 'tollgate_validators_spare{instance="c"}', values: 1x10 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TollgateNoSpareAtThisLoad"}', value: 1 }

  - name: a burst is queued, and later the queue stays
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x20 }
      - { series: 'tollgate_queued_ticks{instance="a"}', values: 0x5 90000000x2 0x2 90000000x8 }
      - { series: 'tollgate_queued_bytes{instance="a"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TollgateLongQueue"}', value: 1 }

  - name: two stop, and then the last two
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0+60x4 stale }
      - { series: 'up{job="tollgate",instance="a"}', values: 1x4 0x15 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TollgateStalled"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateStalled"}', value: 1 }

  - name: all stop at once
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0x4 stale }
      - { series: 'up{job="tollgate",instance="a"}', values: 1x4 0x15 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TollgateStalled"}', value: 1 }

  - name: a node that has seen a fork is stopped
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="b"}', values: 0x20 }
      - { series: 'tollgate_forked{instance="a"}', values: 0 1 stale }
      - { series: 'tollgate_false_short_receipt{instance="a"}', values: 0 0 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateFork"}', value: 1 }

  - name: everything else goes wrong
    interval: 1m
    input_series:
      - { series: 'tollgate_age_seconds{instance="a"}', values: 0+60x20 }
      - { series: 'tollgate_forked{instance="a"}', values: 1x20 }
      - { series: 'tollgate_false_short_receipt{instance="a"}', values: 0x20 }
      - { series: 'tollgate_drifts_total{instance="a"}', values: 0x5 1x15 }
      - { series: 'tollgate_damaged_states_total{instance="a"}', values: 0x20 }
      - { series: 'tollgate_twins{instance="a"}', values: 1x20 }
      - { series: 'tollgate_denied_disk_total{instance="a"}', values: 0+9x20 }
      - { series: 'tollgate_differing_clocks{instance="a"}', values: 1x20 }
      - { series: 'tollgate_receipt_seconds_bucket{instance="a",le="1"}', values: 0+90x20 }
      - { series: 'tollgate_receipt_seconds_bucket{instance="a",le="2"}', values: 0+100x20 }
      - { series: 'tollgate_receipt_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x20 }
      - { series: 'tollgate_storage_used_bytes{instance="a"}', values: 9x20 }
      - { series: 'tollgate_storage_capacity_bytes{instance="a"}', values: 10x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TollgateStalled"}', value: 1 }
          - { labels: '{alertname="TollgateFork"}', value: 1 }
          - { labels: '{alertname="TollgateDrift"}', value: 1 }
          - { labels: '{alertname="TollgateKeyRunsTwice"}', value: 1 }
          - { labels: '{alertname="TollgateDiskNearlyFull"}', value: 1 }
          - { labels: '{alertname="TollgateClocksDiffer"}', value: 1 }
          - { labels: '{alertname="TollgateSlowReceipts"}', value: 1 }
          - { labels: '{alertname="TollgateLedgerNearlyFull"}', value: 1 }
