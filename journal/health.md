# The verdict on health

## The problem

In 0.1.0, `status`, the page's script, its node table and the alert rules each judged health for themselves, and all four asked whether the machinery was up. None asked whether work was being done.
The share on time was releases on time over releases, so work that was never released was in neither.

Ten scenarios of `tests/health/verdict_test.py` were run against 0.1.0, each for 15 s. In nine, `status` exited with 0: stalled guards, stalled drives, a failing sink, a cut link, a realtime shard far behind,
billing waiting for a vehicle, endless microsteps, an unfinished stop, and a cut replay window. Only the shard with no leader was noticed.

## What is owed

| Option | Why not |
|---|---|
| Every tick of the nearest timer upstream, as the run report then had it | A sender may write nothing at a tick, and a calm federation would miss. It also needs the whole plan on each node. |
| The shard's lag, which `status` already showed | It sees only events that are there. Drives behind stalled guards have none. It also knows no budget. |
| A rate of releases that has fallen, as in the rule `BudgetSilent` | It cannot tell an idle federation from a stalled one. It stays, as a warning. |

The ordering core already knows the answer. A federate is behind if its next event is old, or if it has not heard that there is none. A sender that is on time and writes nothing moves its frontier, so it is never
a miss. Once a second a leader lists who is over 250 ms behind (`shard/owed_work.cpp`), which in calm is nobody. `health::Tally` writes their work off, and remembers how far, so that the late release is not counted again.

An old frontier alone does not show that anything is owed. It counts in three cases:

1. The connection has a rhythm, so the sender's timer has ticked.
2. The last eight gaps between the federate's tags were equal. A shard's spec has only the rhythm of a direct sender, and this finds a timer further up.
3. No port with client tags is among its ancestors, and the silence is 2 s longer than any that the file plans. This came second: with the first two alone, a sink behind a stamped port and a stalled relay had no miss.

So a client that tags, and has gone quiet with nobody waiting for it, is no trouble. The third case and the limit on open-ended waits need two facts about each class's ancestors, which go in the legend. One limit for the
whole federation would have let a single maxwait of an hour hide billing's wait for that long. Folders of 0.1.0 lack these facts, so a node works them out from the whole plan as it starts.

Without a period, the count of unreleased work is the federate's mean pace so far. The queue's length would be exact for messages that are there, but a long queue is on the shelf and keeps no count, and a starved federate has none.
A new leader has no pace yet, and at first counted one miss for five seconds of a stalled 10 ms sink two hops from its timer. So the legend also has the period of each class's nearest timers, which stands in until the first releases.

A release to a sink was recorded before the callback, so the message on which it threw counted as on time. It is now recorded once a callback succeeds, with the time at which that one began.

## When late is not healthy

The page used to turn red under 99.9% in 10 s. As an exit code that would fail for 10 s after every failover, and scripts wait for it. So the verdict is about what still goes on: work that is overdue now, or misses
that have not let up for 5 s. The second is judged for each federate as well, since one drive of 600 that is always late is 0.17% of its budget. The 99.9% is now the warning `BudgetSlipping`.

A cut replay window stays short until the lost entries would have aged out, and nobody can mend that. It is trouble only while the next cut is still expected: for twice the time between the last two.

The port at scale 0.02 on four nodes, at a load average of 30 to 60, with `status` asked every 1.2 s:

| Time | Fault | Verdict | Brakes on time in the last 10 s |
|---|---|---|---|
| 0-15 s | None | Healthy in all 12 | 100% |
| 15-40 s | 30 of 60 guards 20 s late | Not healthy from 18.1 s | Falls to 50% |
| 40-55 s | None | Healthy from 42.7 s | 100% from 50 s |
| 55-59 s | A node killed | `unreachable` alone | 99.9% |
| 59-75 s | None | Healthy from 59.7 s | 100% |

## One place

`health::judge` takes a survey. A node's metrics cannot, since a scrape must not grow with the cluster. But every trouble except a dead node is visible to some copy, so `judge_own` gives the same judge the node's own copies,
and the rules only ask whether a kind is there. A shard with no leader has nobody to count its misses, and if each copy did, they would count three times, and a follower that was only cut off would count misses that did not happen.
So copies publish what their timers call for, and the survey, the page and one recording rule each add that once.

## Cost

Thread time, on a shared machine at a load average of 55.

| | 0.1.0 | Now |
|---|---|---|
| Counting one release, in a loop over 715 federates; three runs | 4-5 ns | 7-13 ns |
| The pass over a shard of 1,940 of the port's federates, once a second; 20 passes | | 41-162 µs |
