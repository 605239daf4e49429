# The ticks of an outage

## The problem

Tags run in order, so after an outage the brakes had to make every old decision before a fresh one. `skip` existed, but was off, and cost a shard its lease.

## The choices

| Question | Choice | Why |
|---|---|---|
| Which timers? | Periodic ones on the path to a deadline that feed no `complete` federate | The planner knows both already. |
| After what? | An outage of over 5 s | A failover, a pause or a restart then loses no tick. It was a second at first, which a pinned node on a slow host took to restart. |
| Also in an overload? | No | A federate that waits without limit would lose ticks for being patient. |
| The lease | Kept. The ticks before its end run first. | They may have left the shard. Later ones cannot have. |
| A late first start? | No | At first it did. Under a sanitizer, nodes that came up seconds late then lost the first ticks, on which programs rely. |
| Plans of 0.1.0 | Go on catching up until a `change` | An upgrade alone changes no answer. |

At first each timer skipped as soon as it had itself passed the lease's end (3ddb171). With every timer about to skip, the horizon also leapt to the clock. Fresh ticks then had the thread while their readers were still bound,
and the full port was not back 5 s later. Now the horizon stays, and timers wait for the rest of their shard, for 2 s at most. The two changes were not timed apart.

## A sensor that feeds both

The port's pose feeds the brakes and the ledger, so it must catch up. Skipping for one output alone is unsound, since both come from one state. A user would give the moves a federate of their own, which `--spreaders` does.
It is not the default, because the reference port's 20,000 federates are what all other figures are of.

Single runs with logs in memory, on a host with a load average of 50 to 120. The ledger was exact in each verified run. The gap includes the outage.

| Scale 0.1, all nodes down for 60 s | Longest gap, s | Memory, MiB (calm: 330) | Logs, MB |
|---|---|---|---|
| Every timer catches up | 70.2 | 1,280 | 5,808 |
| All but the poses skip | 63.8 | 743 | 2,107 |
| `--spreaders` | 60.7 | 638 | 1,602 |

At scale 1 with `--spreaders`, the gap for an outage of 6 s was 7.3 s. Without, the brakes were still blind 7 s after the restart: a pose that catches up is timed out, and each of its readings is then tardy.
After 10 minutes at scale 0.02 that was 2.2 million tardy records, 698 MiB of memory and 2.9 GB of logs, several times the calm, and the brakes were not back within 15 s.
