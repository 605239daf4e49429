# The page's figures misled

**Found by** a model that watched the port's page under faults: `page-caps-lag`, `clock-skew-reads-zero`, and three more by eye.

| It showed | Cause | Fix |
|---|---|---|
| About 10 s for a lag of 30 s | The last bucket ended there. | Buckets go on to 24 h, and the page says "over" beyond that. |
| A p99.9 of 3 ms, with half the brakes 10 s overdue | Percentiles were of released work. | They are of owed work. One that falls on what is not released reads "overdue". |
| A clean box for a stalled class | It showed new records, and what stands still makes none. | It also has the verdict's count of overdue federates. |
| 0% on time in black | Only a leader marked a budget as missed, and there was none. | Under 99% is red whenever the federation is not healthy. |
| A clock of 0 for a host 50 ms off | The offset was that of the node's time, which had rightly ignored the step. | The page, the metric and `status` take the node's correction off. |

**Cost.** Ten more series of `tagwarden_lag_seconds` for each budget.

**Tests.** `monitoring.figures_page`, in Chromium.
