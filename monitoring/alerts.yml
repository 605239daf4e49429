# Alert rules for Prometheus. docs/monitoring.md says what to do about each.
groups:
  # One of these is raised whenever `tagwarden status` is not healthy for long. The nodes judge; no limit is set here.
  - name: tagwarden
    rules:
      - alert: TagwardenNodeDown
        expr: up{job="tagwarden"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer its scraper."

      - alert: TagwardenReadingsMissing
        expr: >-
          absent(up{job="tagwarden"})
          or (up{job="tagwarden"} == 1 unless on (instance) tagwarden_healthy)
          or time() - timestamp(up{job="tagwarden"}) > 120
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "There is no fresh verdict from {{ or $labels.instance \"any node\" }}."

      - alert: TagwardenWorkerStuck
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="silent_worker"})
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A worker with a copy of shard {{ $labels.shard }} has stopped reporting."

      - alert: TagwardenBudgetMissed
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="budget_missed"})
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps missing a budget."

      - alert: TagwardenUninformed
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="uninformed"})
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps deciding without its inputs. `tagwarden fleet` lists silent vehicles."

      - alert: TagwardenShardBehind
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="overdue"})
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has overdue work. `tagwarden status` says what holds it."

      - alert: TagwardenShardLeaderless
        expr: >-
          max by (federation, shard, kind) (tagwarden_trouble{kind="no_leader"})
          unless on (federation, shard) max_over_time(tagwarden_shard_leader[12s]) == 1
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader."

      - alert: TagwardenCopyBehind
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="copy_behind"})
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A copy of shard {{ $labels.shard }} is not current."

      - alert: TagwardenCopyHalted
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="halted"})
        labels: {severity: critical}
        annotations:
          summary: "A copy of shard {{ $labels.shard }} has halted."

      - alert: TagwardenOutOfRoom
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="no_room"})
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} is at its quota, or a disk of its is full."

      - alert: TagwardenQuarantine
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="quarantine"})
        labels: {severity: critical}
        annotations:
          summary: "A federate of shard {{ $labels.shard }} is in quarantine."

      - alert: TagwardenClockSkew
        expr: max by (federation, shard, kind) (tagwarden_trouble{kind="clock"})
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "A clock under shard {{ $labels.shard }} is past max_skew."

      # Every other kind.
      - alert: TagwardenNotHealthy
        expr: >-
          max by (federation, shard, kind) (tagwarden_trouble{kind!~"silent_worker|budget_missed|uninformed|overdue|no_leader|copy_behind|halted|no_room|quarantine|clock"})
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has trouble of the kind {{ $labels.kind }}. `tagwarden status` says what to do."

  # Trends, in a federation that may still be healthy.
  - name: tagwarden-warnings
    rules:
      # These totals move with the lead of their shard, so take rates only of each shard's maximum.
      - record: shard:tagwarden_on_time_total:max
        expr: max without (node, instance) (tagwarden_on_time_total)
      - record: shard:tagwarden_owed_total:max
        expr: max without (node, instance) (tagwarden_owed_total)
      - record: shard:tagwarden_lag_seconds_count:max
        expr: max without (node, instance) (tagwarden_lag_seconds_count)
      - record: shard:tagwarden_lag_seconds_sum:max
        expr: max without (node, instance) (tagwarden_lag_seconds_sum)
      - record: shard:tagwarden_lag_seconds_bucket:max
        expr: max without (node, instance) (tagwarden_lag_seconds_bucket)
      - record: shard:tagwarden_timeouts_total:max
        expr: max without (node, instance) (tagwarden_timeouts_total)
      - record: shard:tagwarden_tardy_total:max
        expr: max without (node, instance) (tagwarden_tardy_total)
      - record: shard:tagwarden_overruns_total:max
        expr: max without (node, instance) (tagwarden_overruns_total)

      # A shard with no leader counts nothing itself, so what its timers call for is added.
      - record: tagwarden:on_time:ratio1m
        expr: >-
          sum by (federation, budget) (rate(shard:tagwarden_on_time_total:max[1m]))
          / sum by (federation, budget) (
            sum by (federation, budget) (rate(shard:tagwarden_owed_total:max[1m]))
            or max by (federation, budget, shard) (tagwarden_shard_scheduled_per_second)
              unless on (federation, shard) tagwarden_shard_leader == 1)

      - alert: TagwardenBudgetSlipping
        expr: tagwarden:on_time:ratio1m < 0.999
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the work owed to budget {{ $labels.budget }} was on time in the last minute."

      - alert: TagwardenBudgetSilent
        expr: >-
          sum by (federation, budget) (rate(shard:tagwarden_lag_seconds_count:max[30s])) == 0
          and sum by (federation, budget) (rate(shard:tagwarden_lag_seconds_count:max[10m])) > 1
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "Nothing of budget {{ $labels.budget }} is being released any more."

      - alert: TagwardenInputsTimingOut
        expr: sum by (federation, class) (rate(shard:tagwarden_timeouts_total:max[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} keeps acting without some of its inputs."

      - alert: TagwardenVehicleSilent
        expr: max by (federation, vehicle) (tagwarden_vehicle_silent_seconds)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.vehicle }} has been silent for {{ $value | humanizeDuration }}, and has not signed off."

      - alert: TagwardenTardyMessages
        expr: sum by (federation, class, verdict) (rate(shard:tagwarden_tardy_total:max[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Messages keep reaching {{ $labels.class }} too late: {{ $labels.verdict }}."

      - alert: TagwardenHoldOverruns
        expr: sum by (federation, shard, cause) (rate(shard:tagwarden_overruns_total:max[30s])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps holding tags past their maxwait: {{ $labels.cause }}."

      - alert: TagwardenElectionsRecur
        expr: max by (federation, shard) (changes(tagwarden_shard_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its leader."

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

      - alert: TagwardenCertificateExpiring
        expr: tagwarden_certificate_left_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
