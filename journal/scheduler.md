# One scheduler, one flush time

## The problem

A worker had three slices, `Pressure`, `SpareTime`, two `LesserShare`s, guests' portions and five rules for sealing. Each had come from one trace of the aligned port.
On free-running sensors a thread woke for every tag and spun at 88% with 40% of the load, and one hot zone held the whole shard's horizon back. The [yardstick](yardstick.md) has the figures.

Runs marked *simulated* are `tagwarden-sim --load`, on 8 seeds. Others had their logs in memory. Those marked *quiet* are three runs on an idle 32-core host. The rest are single runs on one with a load average of 25 to 90.

## Sharing the thread (9f5e6df)

A turn has a quantum of live work, for the shard that is due first, and perhaps one of background work. Time is charged to each kind of background work, so a long piece buys no larger share.
The quantum is that of the old slices under pressure, at all times. That was turned down before, since each slice also made a batch. It no longer does.

| Option for a federate that is behind | Verdict |
|---|---|
| Demote the whole shard, as before | A hot zone takes its neighbours with it. |
| Run overdue federates strictly oldest first | On paper: one that can never keep up starves all that a stall has demoted behind it. |
| Let each go at the same logical speed | On paper: under a hot zone that speed is below the clock's, so nobody gets out. |
| **Leave them out of live sweeps, behind a horizon that waits only for those who are near it** | Built. |

A turn of one tag for each federate drowned any zone with 200 unaligned inputs. A turn is now a tag for each input and timer, which needs no constant.

Nobody times out a sender in the same shard that can still run. So a guard beside a hot fusion ran at that fusion's pace, and was never far enough from it to notice.
A punctual federate now gives such a sender half the hold's tolerance, and none once it is over twice as far behind as the reader's own event.

## When is work overdue?

The guess was that a takeover's catch-up, which is under 250 ms old, was what made the thread's own shard late, and that a lower threshold would cure it.

| Overdue after | Bystanders' misses after a kill, simulated | Beside a hot zone |
|---|---|---|
| 250 ms | 3,125 | 6,698 |
| 20 ms | 2,881 | 51,860 |
| 5 ms | 3,617 | 129,997 |

The guess was wrong. The cause was the takeover's replay, which ran for 2 ms in each turn. And with a low threshold any stall puts cold federates behind the hot ones. So the threshold stayed,
the replay got a quantum, and a shard whose steps overrun yields to one whose steps do not. That left 627 misses, in two seeds.

## What the first version got wrong

One node at scale 1 fell behind and never came back, with only its lidars and radars running. There were two causes.

- Each reader that waited past its deadline for a runnable sender was searched again at every sweep. Live sweeps had become short and frequent, so the searches took most of the thread. They now back off with the reader's lateness, and are all made again once as many steps have run, or when nothing else can.
- The horizon followed the clock, so a gradual overload was not kept in order at all. Slow sources stayed punctual and ran seconds ahead of their readers, whose queues went to disk. The horizon now rests where events become overdue, and a source that feeds only overdue federates joins them.

| One thread, starved by 70% for 1 s, quiet | Median lag of the next 6 s, ms |
|---|---|
| Before | 1,138, 357, and one run that gave no report |
| After | 587, 415, 1,188 |

That thread is about 85% busy in calm, so it is slow to catch up in any case. On a crowded host the median lag went from 17 s to 2.4 s.

That cure had two faults of its own, which the charged simulator found.

- The back-off skipped the one look at which a punctual reader gives up on a hot sender. Three hot-zone seeds of 12 failed, and one still does, in the last 300 ms of the catch-up. Urgent visits were suspected first; making them take turns with the sweep changed nothing.
- A deadline that had passed, and waited for an overdue sender, kept the thread from ever looking idle. So the sender got a fifth of a thread that had nothing else to do. The resting horizon was suspected first: without it, 4 random seeds of 5,000 failed against 5.

## The flush time

On this kind of host a wake-up costs 80 to 130 µs with the packet that causes it, so wake-ups are the budget. Alarms and batches are paced on one grid of the clock, which all hosts share, after a few in a row.
A plain least spacing was tried first. It made a lone action of 1 µs wait a millisecond, and split each sweep over two batches.

| The free-running port at scale 0.4, 8 nodes | Cores | Lag p99.9, ms | `yard` p50, ms |
|---|---|---|---|
| A sweep for each tag | 8.6 | 3.4 | 9 |
| Alarms and batches each 1 ms | 6.1 | 2.7 | 11 |
| And deaf to frames for 0.5 ms while crowded | 4.6 | 5.3 | 20 |
| Deaf for 1 ms, whether crowded or not | 5.1 | 7.2 | 24 |

| The same at scale 1, one thread a node | Cores | Lag p99.9, ms | `yard` p50, ms | The aligned port: cores, p99.9 |
|---|---|---|---|---|
| 1 ms, never deaf, quiet | 7.6-8.4 | 4 | 15-18 | 2.6-3.3, 6-7 |
| 1 ms, deaf for 0.5 ms, quiet | 7.3 | 5-6 | 24-26 | 2.9-3.2, 7-8 |
| 2 ms, deaf for 1 ms | 4.6 | 9.9 | 37 | 2.2, 13.4 |
| **2 ms, deaf for 0.5 ms** | 5.8 | 9.6 | 27 | 2.3, 9.8 |

The planner gives the longer flush time only where every budget has a hop to spare for each hop. The third row is the cheapest, but a follower and a receiver cannot tell that a timeout has used that spare time up.
Three deaf turns of 1 ms would take most of the margin before the next timeout.

A flush time that adapts to whether waiting gathered anything was weighed for closed loops. Clients and loops are known by their records, so they are simply not paced.

## Slow hosts, heirs and floods

The roofline of a catch-up is the calm cost of a step. One thread at scale 1, paused for 500 ms, took 0.21 µs for each step or arrival of its catch-up, and the same in calm. It was on time 180 ms after the pause.
So overrun records and the cache were wrong guesses, and batches of ticks were not built. What was slow was the share of the thread that overdue steps got.

| Seen | Cause | Change | Gain by itself |
|---|---|---|---|
| Under the thread sanitizer overdue steps had 2-16% of a thread that had little else to do. | Background work counted as idle time only if the thread could have slept. The rest of a turn took 1 ms, so it never could. | It runs whenever live work is done, and a quantum is twice a turn's least overhead, up to a quarter of the hold's tolerance. | Scale 0.01, all down for 2 s: a gap of 5.9 s, against over 12 s. One run each, at load averages of 33 and about 45, with twice that cap. The first half alone left it over 12 s. |
| With heirs, 13 of 24 `burst` seeds failed, against 3 before them. | A replay had half the share of overdue steps. | It has an eighth. | 7 of 12 failed before, and 4 after. |
| Takeovers 35 ms into a burst | A replay runs a whole entry at a time, up to 11 ms there, on a thread that was full. Its own leader then looked late. | A replay gets no time that live work wants. | 4 of 12 to 2; decisions missed 42% to 24%. `kill` and `pause` missed none either way. |
| Turns of 40-95 ms at the end of a catch-up, then takeovers | Every parcel was read as it came, and tardy handlers ran at once. | Parcels past a quarter of the tolerance wait for the next turn, and so do timeouts. | 3 of 12 to 2. In its test the longest turn went from 148 to 19 ms. |

With the cap that was kept, at a load average of 99, that sanitized port was again not back after 10 s. The outside check passed under the sanitizer at 75 to 99, once. Both had only the first row's change, on ad3006d.

Seeds near the limit pass or fail on any small change, so a difference of one means little. Three things were tried and not kept: a quantum that follows the last turns' whole length, no replay at all while steps are overdue,
and letting close calls wait for the end of a sweep. None did better on `burst`.

## What is left

- One thread at scale 1 is slower to recover than before. After a pause of 200 ms on a crowded host it was on time within a second with cb4b7fc, and not within 5 s with this design. The credit's reviews took an eighth of that thread;
  with those spaced by their cost, two runs were 51% and 11% on time from 0.8 s after the pause. Calm costs about a tenth more too, and that thread has little else to catch up with.
- At scale 0.01 the cost is still packets, at about twice its target.
- `burst` seed 6 stays down. Its guards are on time but blind, so each tick costs three timeouts now and three tardy messages later. At the simulator's prices that is 2.5 times the calm, which its threads do not have.
- `hot-zone` seed 5 misses 0.7% in other zones. Its hot federates have a maxwait, so no receiver can pause them.
- `--nodes 8 --surge 10` still falls behind: 76-90% on time outside the surge, in about 3 GiB, with 14-28 takeovers. Those runs were at a load average of 35 to 55, and most long turns had no processor.
  Live lidars fill the queues of overdue fusions, and snapshots copy those queues. Telling a sender which of its channels have only overdue readers would let it hold them back. That is not built.
