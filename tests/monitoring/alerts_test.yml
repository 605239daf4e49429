# For `promtool test rules`: twenty minutes of passing trouble, then of lasting trouble of every kind.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 5s

tests:
  - name: passing trouble raises nothing
    interval: 5s
    input_series:
      - {series: 'up{job="tagwarden", instance="a"}', values: 1x240}
      - {series: 'tagwarden_owed_total{federation="f", node="n", budget="slow"}', values: 0+5000x240}
      - {series: 'tagwarden_on_time_total{federation="f", node="n", budget="slow"}', values: 0+4999x240}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="stops"}', values: 0+500x240}
      - {series: 'tagwarden_timeouts_total{federation="f", node="n", class="c"}', values: 0x230 5x10}
      - {series: 'tagwarden_tardy_total{federation="f", node="n", class="c", verdict="network"}', values: 0x230 5x10}
      - {series: 'tagwarden_overruns_total{federation="f", node="n", class="c", cause="frozen"}', values: 0x230 5x10}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x240}
      - {series: 'tagwarden_shard_term{federation="f", node="n", shard="0"}', values: 1x200 2x40}
      - {series: 'tagwarden_shard_backlog_entries{federation="f", node="n", shard="0", reader="shard"}', values: 90000-100x240}
      - {series: 'tagwarden_shard_quota_bytes{federation="f", node="n", shard="0"}', values: 100x240}
      - {series: 'tagwarden_shard_stored_bytes{federation="f", node="n", shard="0"}', values: 50x240}
      - {series: 'tagwarden_certificate_left_seconds{federation="f", node="n"}', values: 9000000x240}
      - {series: 'tagwarden_healthy{federation="f", node="n", instance="a"}', values: 1x237 0x2}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="copy_behind"}', values: _x238 1x2}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="no_leader"}', values: _x240 1}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples: []
  - name: a shard is not leaderless because a follower has yet to hear of its leader, or scrapes meet two handovers
    interval: 5s
    input_series:
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x10 0x1}
      - {series: 'tagwarden_shard_leader{federation="f", node="m", shard="0"}', values: 0x12}
      - {series: 'tagwarden_trouble{federation="f", node="m", shard="0", kind="no_leader"}', values: 1x12}
    promql_expr_test:
      - expr: ALERTS{alertname="TagwardenShardLeaderless"}
        eval_time: 1m
        exp_samples: []
  - name: lasting trouble raises an alert for each kind, and every warning
    interval: 5s
    input_series:
      - {series: 'up{job="tagwarden", instance="a"}', values: 1x120 0x120}
      - {series: 'tagwarden_owed_total{federation="f", node="n", budget="slow"}', values: 0+5000x240}
      - {series: 'tagwarden_on_time_total{federation="f", node="n", budget="slow"}', values: 0+4990x240}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="stops"}', values: 0+500x200 100000x40}
      - {series: 'tagwarden_timeouts_total{federation="f", node="n", class="c"}', values: 0+5x240}
      - {series: 'tagwarden_tardy_total{federation="f", node="n", class="c", verdict="network"}', values: 0+5x240}
      - {series: 'tagwarden_overruns_total{federation="f", node="n", class="c", cause="frozen"}', values: 0+5x240}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x120 0x120}
      - {series: 'tagwarden_shard_term{federation="f", node="n", shard="0"}', values: 1+1x240}
      - {series: 'tagwarden_shard_backlog_entries{federation="f", node="n", shard="0", reader="shard"}', values: 0+1000x240}
      - {series: 'tagwarden_shard_quota_bytes{federation="f", node="n", shard="0"}', values: 100x240}
      - {series: 'tagwarden_shard_stored_bytes{federation="f", node="n", shard="0"}', values: 90x240}
      - {series: 'tagwarden_certificate_left_seconds{federation="f", node="n"}', values: 9000x240}
      - {series: 'tagwarden_healthy{federation="f", node="n", instance="a"}', values: 0x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="silent_worker"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="halted"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="no_leader"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="quarantine"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="clock"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="log_ahead"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="port_ahead"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="stopped"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="no_room"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="commits"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="cut_off"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="overdue"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="budget_missed"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="damaged_log"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="copy_behind"}', values: 1x240}
      - {series: 'tagwarden_trouble{federation="f", node="n", shard="0", kind="window_cut"}', values: 1x240}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 20}]
      - expr: count(ALERTS{alertstate="firing", kind!=""})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 16}]
      - expr: count(count by (kind) (ALERTS{alertstate="firing", kind!=""}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 16}]
  - name: readings that are old, or hold no verdict, or never came, raise an alert
    interval: 5s
    input_series:
      - {series: 'up{job="tagwarden", instance="old"}', values: 1x12}
      - {series: 'tagwarden_healthy{instance="old"}', values: 1x12}
      - {series: 'up{job="tagwarden", instance="other"}', values: 1x48}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="TagwardenReadingsMissing"})
        eval_time: 4m
        exp_samples: [{labels: '{instance="old"}', value: 1}, {labels: '{instance="other"}', value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="TagwardenReadingsMissing"})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a shard with no leader lowers the share on time, once for all its copies
    interval: 5s
    input_series:
      - {series: 'tagwarden_owed_total{federation="f", node="n", budget="b"}', values: 0+1500x24}
      - {series: 'tagwarden_on_time_total{federation="f", node="n", budget="b"}', values: 0+1500x24}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x24}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="1"}', values: 0x24}
      - {series: 'tagwarden_shard_scheduled_per_second{federation="f", node="n", shard="0", budget="b"}', values: 300x24}
      - {series: 'tagwarden_shard_scheduled_per_second{federation="f", node="n", shard="1", budget="b"}', values: 100x24}
      - {series: 'tagwarden_shard_scheduled_per_second{federation="f", node="m", shard="1", budget="b"}', values: 100x24}
    promql_expr_test:
      - expr: round(100 * tagwarden:on_time:ratio1m)
        eval_time: 2m
        exp_samples: [{labels: '{federation="f", budget="b"}', value: 75}]
  - name: a lead that goes away and comes home counts nothing twice
    interval: 5s
    input_series:
      - {series: 'tagwarden_owed_total{instance="a", node="n", shard="0"}', values: 0+50x15 stale _x3 1000+50x4}
      - {series: 'tagwarden_owed_total{instance="b", node="m", shard="0"}', values: _x16 800+50x3 stale}
    promql_expr_test:
      - expr: round(rate(shard:tagwarden_owed_total:max[1m]))
        eval_time: 2m
        exp_samples: [{labels: '{shard="0"}', value: 10}]
