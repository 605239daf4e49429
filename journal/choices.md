# Only what rests on a choice waits

## The problem

One timeout or tardy message ended a shard's [lease](leases.md), and a new one needed perfect calm. Every hop then waited for a sync. With syncs of 10 ms that caused the next timeouts, so the port never had
a lease at all: 0% of its decisions were on time. A step at the edge made its whole batch wait in the same way.

## Keeping the lease (7bed8da)

Calm had stood for three things, and each needed a rule of its own.

| Danger | Rule |
|---|---|
| After a power cut a tardy message comes at another point among the steps, and its handler schedules an action before steps that had left. | No action is stamped before the bound. |
| The handler scheduled nothing, a long silence was promised, and the second time it does schedule. | The run of a handler that may schedule is a choice, whatever it did. Other verdicts follow from the timeouts, and are none. |
| A power cut binds a federate to a sender that had long been missing. | The lease lists such federates, and they count as at the edge. Taking one off the list is a choice. |

The list goes by the time of the last renewal, or a leader that had been paused would list everybody. Overtaken messages need no rule, since all are tardy. A quarantine still ends the lease:
the federate could not pass a bound, which would then stand in the way of `change`.

## What rests on a choice (e22460a)

| Option | For | Against |
|---|---|---|
| Each message and frontier carries the index | Exact, if it is also kept for each tag | A test on every delivery and frontier move, and a rule for loops |
| Log the dependent steps later | Links stay as they are | The log's order would no longer be the order of events, on which replay and snapshots rely |
| **Mark all that is downstream in the shard** | No code on the hot path, and a checker can work it out from the log | A guard may wait for a choice at a later tag than its own |

Only the last was built. The gate finds the choosers in a sealed batch, if it has any, and marks their descendants when it clears that batch.

Each held message keeps the index that it needs. Releasing them with their whole entry would have been simpler, but while choices go on a channel that was held once would then be held for good.

## Links

A link's position counts whole entries. Other messages go *ahead* of it, and the position says from how many entries. The receiver now always drops repeats by tag.
The sender rewinds if it has lost the furthest of those entries, and lets none of them be overtaken, since a repayment is not tested for being a repeat.
Treating every link that is ahead as rewound would have turned overtaking off for every pinned fusion.

`verify` compares sums of messages between positions. So an `Origin` record names the entry of those that came ahead, and their sum waits for the position.

## Does a step at the edge need a commit if nothing timed out?

Yes. If it is lost, it can be made again only from the messages of a sender that may never return, and the other copies of that sender need not have synced them. Committing the arrivals instead takes the same sync.
So a pinned path has one sync, at its fusion. With syncs of 2 ms the pinned port on 8 nodes had no timeout, and a median lag of 6.2 ms against 4.0 with none.

## Two more waits (a0abbe6)

- The first runs still missed one tick, the last: a planned stop ended the lease. It now lasts through that tag. A stop that replaces another is a barrier, or its loss would put ticks that had left into a gap.
  Keeping the lease while an operator's stop is pending was built and dropped, since a kill in that time then bound the next start.
- A shard whose last step was 50 ms old counted as stale even with an empty batch. So one with ticks further apart than that had never gained from its lease.

## Figures

Scale 1 on 4 nodes, logs in memory, on a 32-core host with a load of 30 to 130 from other work. No answer was wrong.

| Run | Result |
|---|---|
| Syncs of 10 ms, calm | 100% on time in four runs, p99.9 6 to 12 ms. A fifth, in which workers were frozen for 300 ms, had 56%. |
| The same with a tenth of the lidars late for 2 s | 97.9%. All paths without a late lidar were informed, and all was on time 1 s after. |
| The same with a pause of 300 ms | All on time 1 s after in one run, and 84% in one with freezes besides |
| Late lidars for 4 s, quick syncs | 100% on time. 29,863 timeouts for 30,000 late scans. |
| The same on the host's busy disk | 99.6%, with 32,024 timeouts; 53% at a load of 120 |
| `--nodes 8 --pinned` on that disk | **Not healthy**: 97.7%, 89.7% and 57%. With syncs of 2 ms in memory, 100% once, and 86% once for a reason that was not found. |

Once a thread is far behind with two shards to lead, it can stay so. That is want of processor time, and no lease mends it.

## What the checker catches

The simulator's clearance check works out what rests on a choice from each entry's records and the plan. A frontier gives a step away if it is past a message of that step, or past a tick that could have written one.
Few seeds had a lease with two senders under it, so a fifth are now drawn until they do, and their disks stall. These bugs were planted:

| Bug | Seeds that failed |
|---|---|
| A frontier waits only behind a held message | 10 of 203 |
| A choice marks only its own federate | 11 of 220 |
| A step at the edge is no choice | 10 of 157 |
| Sinks do not wait | 10 of 296 |
| A handler that schedules nothing is no choice | 4 of 500 |
| A link that becomes live misses what went ahead | 5 of 500 |
| An action is stamped before the bound | 3 of 500 |
| No rewind when only entries that were ahead are lost | **None of 500.** The receiver's disks must be quicker than the sender's, which `Choices.WhatPassedALostTimeoutIsMadeAgainTheSame` arranges. |
