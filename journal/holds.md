# Holds

## The problem

With a tenth of the lidars late, the port recorded thousands of `busy` overruns, on threads that had time to spare. They came in bursts of about 200, the size of the largest zone.

A maxwait of 31 ms ends 1 ms into a later tick. Deadlines were looked at only between sweeps, and on a loaded machine the sweep of one tick over 5,000 federates takes about 5 ms.
So a timeout waited for all of that, and then for the next sweep to reach it.

## The choice

A deadline that passes during a sweep now interrupts it, and the federates concerned are visited first. So is one whose message comes in the second half of its maxwait. One that still waits for a sender in
its own shard allows no more interruptions until the sweep is over, so an overloaded shard cannot starve its sources.

A queue by deadline for all work was turned down on paper: it would put a heap operation on each of the port's 1.2 million steps a second, for the sake of the few that are near a deadline.

The port at scale 1 on 4 nodes, logs in memory, lidars late for 3 s. These are single runs on a loaded machine, whose own stalls are the `frozen` ones.

| | `busy` | `frozen` | Hold p50, p99 |
|---|---|---|---|
| At first | 3,621 | 13,752 | |
| Margins between shards | 1,558 | 21,544 | 2.6, 20 ms |
| And deadlines interrupt the sweep | 231 | 6,593 | 1.5, 12 ms |
| And [margins inside shards](budgets.md#margins) (late for 2.5 s) | 0 | 1,971 | 1.0, 9.5 ms |

## When the disk stalls

Runs on a saturated disk had `busy` overruns by the hundred thousand, so a worker was suspected of waiting for it. Sampling the workers' states each millisecond for 8 s of such a run found one wait, of 2 ms.
With no commits every remote input times out, and a profile of that storm has no hot spot: the thread does have too much to do.

One write could block all the same. Lag samples went straight into a mapped file, which waits for the file system's journal. That hardly showed on one box, since no commits mean no samples, but a node whose
own disk is slow goes on committing on the other two. The samples now pass through a queue to another thread. They used to outlive SIGKILL to the last one; now the last moment's are lost, and count as misses.

## On record while it lasts

An overrun was logged with its step, so a guard that never ran again had none. An alarm for each held federate would add work to every tick of the port. Instead a leader looks at its federates every 100 ms. For a punctual one
that is one line of memory. It logs the whole set of lasting holds when that changes, and once a second while there are any, so the last record says what is going on and an empty one ends it.
A leader's first batch has an empty one. That also tells `verify` from where on to demand them, since 0.1.0 wrote none.

## What an outage excuses

An outage used to excuse every overrun until the shard had nothing left to run. A federate that needs 12 ms of every 10 never gets there, so one sleep of 3 ms took the blame for 111 of 117 overruns. `recovering` had the same fault.

The time lost is now summed by cause, and noted whenever the shard is idle. A hold is excused if what was lost since the last idle moment before its tag accounts for it. A recovery has no known length, so that is
learnt from how long the tags of its gap were held.

The first version allowed one maxwait of grace in all, and named the longest outage. In 5,400 seeds it called four overruns `busy` that came with a pause, and blamed one on a recovery that was over.
Now each freeze has its own grace, up to the longest maxwait that the federate may have, and a recovery is named only if freezes and caps are not enough.

A reaction that sleeps still counts as lost time: the thread's own clocks cannot tell that from a paused host.
