# Few commits on a budget's path

Nothing leaves a shard before it is committed, so each connection between shards puts a sync on the path of everything after it. The planner
[cut by traffic](placement.md), to which a fusion's small track is as cheap to cut as any other. But one fusion that is away from its zone delays every brake of that zone.
With syncs of 10 ms the port was 15% on time, and 98.8% once `together` rules kept its zones whole. Users should not have to find those rules.

## Stakes and bundles

A connection's **stake** is the number of budgeted federates that wait for it, each counted as one over its budget. In the port, a fusion's connection to its zone has a stake of all the zone's brakes, and a guard's
connection to its drive has one. A connection has none if it must cross anyway (`apart`, pins, lanes or copies), or if its delay is as long as the budget. It has next to none if its receiver waits for a forced crossing in any case.

Units are then joined into **bundles**, the highest stake first, with the stakes between two bundles added up. The sum matters: a guard is tied equally to its own fusion, its zone and a fusion elsewhere, and only two against one sends it home.
Joining stops at three limits.

- A bundle has at most half of a thread's load.
- Its work for one tag takes no longer than a `hop`. Eighty workers of 1 ms, once a second, are a light load, but 80 ms on one thread.
- The stake between two bundles must be over half of the highest inside one of them. So two zones that share a few guards stay separate, and can be spread.

Bundles are placed as units were. They step aside for `apart` as a whole, and come to pieces only where that fails, so no `apart` rule is kept less well than before. A federation with no budget has no stakes, and its plan is as it was.

## What each part gains

These are counts from `tagwarden plan --json`, on the port with seed 1. Each cell has the percentages of brakes whose longest path has 2, 3 and 4 commits. The lidar's `apart` forces two.
"Weights" adds the stakes to the ties that METIS cuts, at four times the traffic.

| Scale, nodes | By traffic | Weights alone | Bundles alone | Both |
|---|---|---|---|---|
| 1, 4 | 79, 21, 0.3 | 96, 4, 0 | 97, 3, 0 | 98, 2, 0 |
| 1, 8 | 80, 20, 0.1 | 95, 5, 0 | 96, 4, 0 | 97, 3, 0 |
| 1, 100 | 72, 13, 14 | 73, 12, 15 | 93, 7, 0 | 94, 6, 0 |
| 0.01, 4 | 0, 60, 40 | 30, 37, 33 | 87, 13, 0 | 100, 0, 0 |
| 0.16, 16 | 78, 12, 9 | 78, 13, 10 | 95, 5, 0 | 95, 5, 0 |
| 1, 8, sensors as clients (1, 2 and 3 commits) | 73, 27, 0.3 | 82, 18, 0.4 | 97, 3, 0 | 97, 3, 0 |
| 1, 8, pinned (3, 4 and 5 commits) | 80, 19, 0.9 | 83, 17, 0.1 | 92, 8, 0 | 96, 4, 0 |

Weights alone look enough on the reference port, and fail wherever a zone is near a node's share: METIS cuts it to balance the load. The brakes that still have one more commit watch a machine of another zone.

A weight of four times the traffic was too much. With pinned sensors it pulled zones onto their lidars' node, from which they had to step aside, and the busiest node had 1.32 to 1.37 times the mean load (three seeds).
At one times the traffic it has 1.03 to 1.06, with 95% of brakes on the shortest path; at a tenth, 92%. So stakes and traffic weigh the same, and the port on 4 and 8 nodes has 96.6 to 97.7% at two commits.

A test draws 100 meshes of up to 1,500 federates on 3 to 16 nodes. The mean commits of a budgeted federate fell from 2.11 to 1.02, and from 3.16 to 1.86 in those with pins and `apart` pairs. None got worse.
The benchmark's scattered shapes pin every stage, so there is nothing to choose there.

## The price

The load is less even where a bundle is more than a node's share. At scale 1 on 100 nodes the busiest has 360,000 events a second, not 130,000, and an estimated 6,300 to 6,800 packets a second, not 5,000.
At scale 10 on 1,000 nodes it has 10,000 packets, not 6,400, because a whole zone has the links that its three pieces shared. Neither was run.

A light federation with a budget may now be on one node, while the others only hold copies. If its reactions are slow and it states no `cost`, that is worse than before.

`check` takes as long as it did at 200,000 federates: 2.2 to 2.7 s of processor time against 2.3 to 3.0, on a busy machine.

## Folders that exist

A start compares the file with the stored plan by planning with each federate at its stored home, so a new planner moves nothing. `change` plans afresh. A folder that 0.2.0 placed otherwise tests both.

## The hop that a budget bears

The critical path in `plan` could not tell. A federate belongs to the tightest budget after it, so the port's `yard` showed 12 commits, where its longest path from a lidar has 14. And the path that is tightest at 4 ms need not be the one with the most commits.
So each budget is worked out alone: take the hop that just fits the tightest path, and repeat until none is tighter. The port bears hops of 11.7 ms for `avoid` and 6.8 ms for `yard`.

A longer `hop` than that used to be refused, so one slow budget kept the user from stating the truth for the others. Only warning of it is not enough either: its negative slack would give the fusions, which it shares with the brakes, a maxwait of zero.
Its maxwaits are derived as if it were longer, by as much as restores the slack that it had at 4 ms.

`hop` is not set from measurements. Every host must make the same plan, an idle disk says little about a loaded one, and a maxwait that differs from run to run changes what a program computes. `doctor` and `status` measure, and the user states it.

## In runs

The same build with no bundles and one thread, against the planner as it is: the port with seed 7, logs in memory, three alternating runs each on an idle 32-core machine.
Only the bundles differ in the first three rows, and [the threads](threads.md#how-many-threads) too in the last two.

| Setting | Before | After |
|---|---|---|
| 4 nodes, syncs of 5 ms | 35-71 missed, 88-89% informed | 0-6 missed, 89.85% informed |
| 4 nodes, syncs of 1 ms | p99.9 12-14 ms, 3.9 cores | 10-11 ms, 3.5-3.8 cores |
| 8 nodes, pinned | 19-21 ms, 10.2-10.6 cores | 16-22 ms, 9.7-10.2 cores |
| Scale 3 on 4 nodes | None on time | 3.9%, 100% and 100% on time; 0.7%, 100% and 99.1% informed |
| 1 node | 18-24 ms, 0.8-0.9 cores | 9-10 ms, 1.3-1.5 cores |

One node pays half a core for leaving a thread that was nearly full. Three threads are marginal at scale 3. We did not find why a tenth of the decisions stay uninformed with syncs of 5 ms.
