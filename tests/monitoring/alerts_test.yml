# For `promtool test rules`: twenty minutes of passing trouble, then of lasting trouble of every kind.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 5s

tests:
  - name: passing trouble raises nothing
    interval: 5s
    input_series:
      - {series: 'up{job="tagwarden"}', values: 1x240}
      - {series: 'tagwarden_worker_silence_seconds{federation="f", node="n"}', values: 1x240}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="slow"}', values: 0+5000x240}
      - {series: 'tagwarden_on_time_total{federation="f", node="n", budget="slow"}', values: 0+4999x240}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="stops"}', values: 0+500x240}
      - {series: 'tagwarden_timeouts_total{federation="f", node="n", class="c"}', values: 0x230 5x10}
      - {series: 'tagwarden_tardy_total{federation="f", node="n", class="c", verdict="network"}', values: 0x230 5x10}
      - {series: 'tagwarden_overruns_total{federation="f", node="n", class="c", cause="frozen"}', values: 0x230 5x10}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x240}
      - {series: 'tagwarden_shard_copies{federation="f", node="n", shard="0"}', values: 3x240}
      - {series: 'tagwarden_shard_current_copies{federation="f", node="n", shard="0"}', values: 3x237 2x2}
      - {series: 'tagwarden_shard_halted{federation="f", node="n", shard="0"}', values: 0x240}
      - {series: 'tagwarden_shard_term{federation="f", node="n", shard="0"}', values: 1x200 2x40}
      - {series: 'tagwarden_shard_lag_seconds{federation="f", node="n", shard="0"}', values: 1x240}
      - {series: 'tagwarden_shard_backlog_entries{federation="f", node="n", shard="0", reader="shard"}', values: 90000-100x240}
      - {series: 'tagwarden_shard_quota_bytes{federation="f", node="n", shard="0"}', values: 100x240}
      - {series: 'tagwarden_shard_stored_bytes{federation="f", node="n", shard="0"}', values: 50x240}
      - {series: 'tagwarden_shard_held_by_quota{federation="f", node="n", shard="0"}', values: 0x240}
      - {series: 'tagwarden_quarantined_federates{federation="f", node="n", class="c"}', values: 0x240}
      - {series: 'tagwarden_clock_alarms{federation="f", node="n"}', values: 0x240}
      - {series: 'tagwarden_certificate_left_seconds{federation="f", node="n"}', values: 9000000x240}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples: []
  - name: lasting trouble raises all eighteen
    interval: 5s
    input_series:
      - {series: 'up{job="tagwarden"}', values: 1x120 0x120}
      - {series: 'tagwarden_worker_silence_seconds{federation="f", node="n"}', values: 1x120 9x120}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="slow"}', values: 0+5000x240}
      - {series: 'tagwarden_on_time_total{federation="f", node="n", budget="slow"}', values: 0+4990x240}
      - {series: 'tagwarden_lag_seconds_count{federation="f", node="n", budget="stops"}', values: 0+500x200 100000x40}
      - {series: 'tagwarden_timeouts_total{federation="f", node="n", class="c"}', values: 0+5x240}
      - {series: 'tagwarden_tardy_total{federation="f", node="n", class="c", verdict="network"}', values: 0+5x240}
      - {series: 'tagwarden_overruns_total{federation="f", node="n", class="c", cause="frozen"}', values: 0+5x240}
      - {series: 'tagwarden_shard_leader{federation="f", node="n", shard="0"}', values: 1x120 0x120}
      - {series: 'tagwarden_shard_copies{federation="f", node="n", shard="0"}', values: 3x240}
      - {series: 'tagwarden_shard_current_copies{federation="f", node="n", shard="0"}', values: 3x120 2x120}
      - {series: 'tagwarden_shard_halted{federation="f", node="n", shard="0"}', values: 1x240}
      - {series: 'tagwarden_shard_term{federation="f", node="n", shard="0"}', values: 1+1x240}
      - {series: 'tagwarden_shard_lag_seconds{federation="f", node="n", shard="0"}', values: 0+5x240}
      - {series: 'tagwarden_shard_backlog_entries{federation="f", node="n", shard="0", reader="shard"}', values: 0+1000x240}
      - {series: 'tagwarden_shard_quota_bytes{federation="f", node="n", shard="0"}', values: 100x240}
      - {series: 'tagwarden_shard_stored_bytes{federation="f", node="n", shard="0"}', values: 90x240}
      - {series: 'tagwarden_shard_held_by_quota{federation="f", node="n", shard="0"}', values: 1x240}
      - {series: 'tagwarden_quarantined_federates{federation="f", node="n", class="c"}', values: 1x240}
      - {series: 'tagwarden_clock_alarms{federation="f", node="n"}', values: 1x240}
      - {series: 'tagwarden_certificate_left_seconds{federation="f", node="n"}', values: 9000x240}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 18}]
