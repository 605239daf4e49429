# The cost of an event

## The problem

The ordering core was tuned on a port whose federates share their tags. With a tag for each reading, the calendar's tree was the largest function of ours, at 3.6% of all samples, and
malloc and free took 2% more. Scattered `burst` spent much of its time on writing, copying and reading timeout records.

## How it was measured

The machine was shared, with a load of 20 to 90 on 32 cores, and had no instruction counters. Whole runs varied twofold, and often fell behind with old and new code alike.
So a throw-away program ran the engines of all of a plan's shards on one thread, in steps of 1 ms, with no log or network. Its caches are colder than a node's.

Two builds on two cores differed by 20% even when they were the same build. Two builds that share one core agree within 2%, so the times here are from such pairs. Compare them only within a row.

| The engine's ns a message | Before | After |
|---|---|---|
| The port, free-running | 1,608 | 901 |
| Scattered `hub` of 10,000 | 1,683 | 698 |
| Scattered `c` of 10,000 | 1,708 | 628 |
| Scattered `burst` | 1,830 | 991 |
| The same with one node 60 ms late | 3,362, 3,428 | 1,887, 1,945 |
| Scattered `jitter` | 1,603, 1,637 | 878, 827 |
| Scattered `random` | 2,211, 2,277 | 1,032, 1,176 |
| Scattered `cycles` | 2,997, 3,489 | 2,567, 3,061 |
| The aligned port on 1 and on 4 nodes | 146, 186 | **151, 205** |

"After" includes the new scheduler. The aligned port on one real node went from 0.55-0.59 cores to 0.60-0.64, in three pairs. Its engine runs 7% more instructions, most of them in the checks for overdue work and skipped ticks.
Reading the clock before each timed step is 8% of that node, before and after.

## What was done

**Alarms.** A timing wheel or a radix heap would need a grain, and lists that grow. But each federate has one alarm, so the alarms are an array, and the [tree of lower bounds](fan-in-and-loops.md) fits over it. It has no constant that depends on the traffic.
It now has eight children to a node, and remembers its earliest item. Alarms ring in the federates' order, which a sweep wants anyway.

**Actions** keep their ordered map, since a federate may have 250,000. Spent nodes and their buffers go to a list for the shard.

**Arrivals.** A message waited for its channel, its readers and their inputs in turn. The pass that checks a parcel now fetches those ahead. In `random` an arrival went from about 650 to 220 ns.

**Timeouts at a wide federate** were quadratic: a record for each late input at each tag. It now closes such an input once for all the events that have expired. While they keep coming it waits for a grid of a quarter of P3's tolerance,
so those steps start up to 1.25 ms after their maxwait. In the late `burst` that made 836,000 records of 6,393,000. It is still about 8 for each late message, and each step still lists every input that has timed out.
The record has the last of those events, so the checkers needed no change. With every federate treated as wide, 4,000 seeds agreed with the sequential reference once the grid was off; that judge allows no wait at all.

An input that had timed out was also looked at for each tag until its sender's next tick. That tick is now kept with it.

**Records.** An excerpt copies notes unread, and long varints are read eight bytes at once.

`tests/allocations` runs a simulated cluster with 200 and 1,000 sensors. With 250,000 readings, 316,000 timeouts and 132,000 tardy messages in a second, the larger made 100,400 allocations and the smaller 96,900.
Those are for batches, packets and the simulator itself. On its way it found a decoded payload for each action of a tardy handler.

## What failed

| Tried | Result |
|---|---|
| Short queues linked in the payload pool (816bab2) | 10% fewer instructions in `hub`, whose sink no longer used the shelf. No change in `jitter` or `burst`, for about 70 lines. Removed. |
| A leaf for each input, so that a search reads few of them | A wrong guess: eight in a leaf are 4% faster for the aligned port, and 15-18% for `hub` and `c`. |
| Fetching further ahead in a sweep, to its very end, or the ends of long queues | Within 4% either way. |
| One translation unit for the engine, with -O2 or -O3 | No gain. It waits for memory. |
| Huge pages | No gain that showed through the noise. |

Frontiers are still sent for each channel, beside a message that implies them, and a batch is still scanned once by each of its users. Sorting frontiers never showed in a node's profile, and the scans are 1 to 4% each.

## What is left

One federate runs on one thread, which also receives, logs and copies its messages. `hub` and `c` at 20,000 inputs would need all of that in 0.4 to 0.5 µs, and the engine alone takes about as long.
`cycles` costs 12 to 14 µs a message, in a flat profile: reports, and small batches for nine hops in 50 ms. A snapshot still allocates for each action and queued message that it holds, which shows in a backlog.
