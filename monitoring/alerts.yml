# Alert rules for Prometheus. docs/monitoring.md says what to do about each.
groups:
  - name: tagwarden
    rules:
      - alert: TagwardenNodeDown
        expr: up{job="tagwarden"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer its scraper."

      - alert: TagwardenWorkerStuck
        expr: tagwarden_worker_silence_seconds > 3
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A worker of {{ $labels.node }} has stopped reporting."

      - alert: TagwardenBudgetMissed
        expr: >-
          sum by (federation, budget) (rate(tagwarden_on_time_total[1m]))
          / sum by (federation, budget) (rate(tagwarden_lag_seconds_count[1m])) < 0.999
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of budget {{ $labels.budget }} was on time in the last minute."

      - alert: TagwardenBudgetSilent
        expr: >-
          sum by (federation, budget) (rate(tagwarden_lag_seconds_count[30s])) == 0
          and sum by (federation, budget) (rate(tagwarden_lag_seconds_count[10m])) > 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Nothing of budget {{ $labels.budget }} is being released any more."

      - alert: TagwardenInputsTimingOut
        expr: sum by (federation, class) (rate(tagwarden_timeouts_total[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} keeps acting without some of its inputs."

      - alert: TagwardenTardyMessages
        expr: sum by (federation, class, verdict) (rate(tagwarden_tardy_total[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Messages keep reaching {{ $labels.class }} too late: {{ $labels.verdict }}."

      - alert: TagwardenHoldOverruns
        expr: sum by (federation, node, cause) (rate(tagwarden_overruns_total[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps holding tags past their maxwait: {{ $labels.cause }}."

      - alert: TagwardenShardLeaderless
        expr: sum by (federation, shard) (tagwarden_shard_leader) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader."

      - alert: TagwardenCopyBehind
        expr: tagwarden_shard_current_copies < tagwarden_shard_copies
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has only {{ $value }} current copies."

      - alert: TagwardenCopyHalted
        expr: tagwarden_shard_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "The copy of shard {{ $labels.shard }} on {{ $labels.node }} has halted."

      - alert: TagwardenElectionsRecur
        expr: max by (federation, shard) (changes(tagwarden_shard_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader."

      - alert: TagwardenShardBehind
        expr: tagwarden_shard_lag_seconds > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An event of shard {{ $labels.shard }} has been due for {{ $value | humanizeDuration }}."

      - alert: TagwardenBacklogGrowing
        expr: tagwarden_shard_backlog_entries > 10000 and deriv(tagwarden_shard_backlog_entries[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.reader }} that reads shard {{ $labels.shard }} falls further behind."

      - alert: TagwardenQuotaNear
        expr: tagwarden_shard_stored_bytes / tagwarden_shard_quota_bytes > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.node }} has used {{ $value | humanizePercentage }} of its quota."

      - alert: TagwardenOutOfRoom
        expr: tagwarden_shard_disk_full == 1 or tagwarden_shard_held_by_quota == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.node }} is held up by its disk or its quota."

      - alert: TagwardenQuarantine
        expr: sum by (federation, class) (tagwarden_quarantined_federates) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of {{ $labels.class }} in quarantine."

      - alert: TagwardenClockSkew
        expr: tagwarden_clock_alarms > 0 or tagwarden_clock_far_off == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is past max_skew from a peer."

      - alert: TagwardenCertificateExpiring
        expr: tagwarden_certificate_left_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
