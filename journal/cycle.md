# One cycle

## The problem

With free-running sensors, 0 to 30% of the port's brake decisions were on time on eight nodes, though users' code took 3% of the processor. Each reading has a tag of its own, so a worker never rested: the next tag was microseconds away.
A sweep gave each federate one tag, so a zone of 200 machines fell further behind its senders with each sweep. [Five rules](sealing.md) decided how long a batch stayed open, and none of them held back a tick.

A trial of 30 lines let tags through and sealed every 5 ms, and ran all of a federate's ready tags in one visit. That made the port 100% on time. But it charged 5 ms for each hop of a chain, a loop or a client's request.

## The options

| How long is a cycle? | Verdict |
|---|---|
| Always 5 ms | The trial. Twelve hops would take 60 ms in place of 4. |
| A fixed share of each path's slack | Rejected on paper. The yard's chain of twelve runs through every shard, and would hold all of them under 2 ms, which the trial had shown to be too short. |
| A limit on entries a second, as in ea2f285 | Rejected on paper. A client that waits for each answer looks as busy as a thousand that do not, so it needs exceptions for clients and loops. |
| As long as gathers something, within a share of the slack | Built. |

**What gathers.** The sign is the number of *different tags*, and not of steps, frames or entries. A chain or a lone request has one tag in a cycle however many federates it crosses. They are counted in one word, by a hash.
Ticks come whatever the shard does, so three of them earn the whole cycle. Other tags may come from clients that are waiting for their answers, so each earns only 0.125 ms.

The first version counted ticks within the last cycle. On a quick disk each tick then had a cycle to itself, and the count never got past one: 2,006 entries for 2,000 ticks in the simulator. Counted over the longest cycle, it is 28.

**What it may cost.** The plan gives each federate its latest start, also from maxwaits that are under no budget. A shard's longest cycle is a quarter of the least. Between cycles, a step whose own slack is short seals at once, which covers timeouts and a chain that has fallen behind.
Work that is long overdue hurries nothing, or lateness would make more entries and so more lateness.

**A visit** runs ready tags for up to 0.25 ms, and the clock is still read before each timed step. With no other bound, a released federate's whole backlog ran ahead of a punctual neighbour's tick in the simulator, where work is free. So a visit also ends once its tags span 20 ms.

**Slices.** Short slices after a close call needed three timers for each worker. With them deleted, one timeout caused up to five more in the tests of knock-on timeouts. Live slices are now always 0.2 ms. They no longer decide when an entry is sealed, so they cost only a look at the sockets.

## The figures

An idle machine of 32 cores, logs in memory with syncs of 1 ms, seed 7, and three runs of each in turn. This is the first version, before [short paths](short-paths.md).

| On time; cores | Before | After |
|---|---|---|
| Free-running, 8 nodes | 0.4, 27 and 30%; 10.0-10.2 | 100% in all; 8.9-9.9 |
| The same with one tag a visit, one run | | 100%; 9.6 |
| The same with a cycle of 1 ms, one run | | 99.99%; 11.2 |
| 16 gateways, unaligned | 96.4-99.9%; 5.1-5.2 | 99.97-100%; 4.4-4.6 |
| Scale 0.01, unaligned | 100%; 1.18-1.22 | 100%; 1.15-1.28 |
| Aligned, 4 nodes | 100%; 3.2-3.6 | **99.55-100%; 3.9-4.2** |
| Twelve hops, median | 3.5-4.2 ms | 4.1-4.8 ms |
| A lone client, median | 1.9-2.1 ms | 1.8-2.2 ms |

So the gain comes from holding ticks back. Running all ready tags gains nothing by itself at this load: once ticks wait, further sweeps let a zone catch up.

That version had also deleted the bulk workers' [naps](wake-ups.md#letting-frames-gather-for-a-bulk-worker). A cycle does not replace them, since it spares no wake-up for a frame, so they stay.
They are only the likeliest cause of the aligned port's higher cost. The table was not measured again with the naps, the new count of ticks, the shorter slices or the flat calendar, so what each of those gains or costs is not known.

A chain that runs through busy shards does pay for their cycles, within its budget. With free-running sensors at scale 0.05, the yard's twelve hops took 50 ms of their 100 at the median, and 57 at worst. That is one run of the last version, on a busy machine.

## Bystanders of a backlog

A swamped shard held back every parcel that was over 50 ms ahead of its backlog, so a guard timed out a punctual sensor for seconds. It now holds back only the links that feed a queue of that age. Memory stays bounded, since any other link is held as soon as its own queue grows that old.

Tardy handlers ran as their messages arrived, or 256 at a time, however long each took. They now share 1 ms in each sweep. The first version still left five overruns, because one call of the engine made many sweeps without reading the clock.
In the simulator, the first change took a guard from 110 timeouts to none, and the second from 47 overruns to none.

A sink was given up to 1 MiB of the log in one go, however long it took. At 2 ms a message, a backlog of 30 s stopped its thread, deposed its leader, and was then delivered again. At 100 ms a message its node did not answer `stop`.

| Option | Verdict |
|---|---|
| End the pass over the log after 1 ms | A quick sink would wait behind the slow one, and the totals of half an entry have no place to be logged with. |
| A thread for sinks | Their state, their order against a quarantine, and Python would all have to cross threads. |
| Treat a sink that has had 1 ms as one that has failed | Built. Such a sink has a place of its own in the log already, and a second pass. That pass now runs in spare time. |

On real nodes the backlog of 30 s then took 10 s, with no election and no repeat, in one run. That alone did not mend the stop: the node answered, but nothing in its answer moved, so the stop gave up after 10 s. A sink's backlog is now in the status.

## The calendar

Alarms were kept in a tree with a page for each time. That suits shared ticks, but with a tag for each reading it was the largest function, at 3.1% of all samples. The flat array of ea2f285 replaces it, with its tree of lower bounds, which wide inputs use too.
That commit's list of spent actions, its fetching ahead for arrivals and its timeouts by range were not taken over.

## Modes and constants

Counted in the engine's sweep, the runner, the sealing rules and the worker's pressure. The pacing of [overdue ticks](coming-back.md) and of naps is unchanged.

| | Before | After |
|---|---|---|
| Reasons for a batch's time | 7: full, saving states, unawaited, close call, crowded, busy, behind others | 6: full, saving states, unawaited, short of slack, the cycle, behind others |
| Lengths of a slice | 2, chosen by three timers | 2: live, and overdue |
| Constants | 18 | 17 |

The later [limit on haste](lateness.md#what-it-showed) makes that 7 reasons and 18 constants again, and [sealing by slack](cost-of-a-commit.md#fewer-commits) 7 and 16.

## All the changes together, against 0.2.0

`git show 2ca6df47:docs/performance.md` has the runs of 2177ad8c, which also has the planner's bundles and threads, the commit thread and the edge. Free-running went from 5-46% on time to 100%, on a third less processor time, and the calm port is no dearer. Three figures are worse than 0.2.0's range, and none was traced.

| Figure | 0.2.0 | Now | Why it was kept |
|---|---|---|---|
| The `yard` with syncs of 5 ms | 52-57% | 48-52% | Twelve commits cannot fit that budget either way, and the brakes miss fewer. |
| All nodes killed for 3 s | 43, 50, 51% | 37, 44, 50% | Overdue ticks now keep step with their readers, which stops disks from filling. That is the likely cause. |
| Four nodes on one disk | 98.3, 99.2, 99.96% | 91.1, 99.9998, 100% | The first run on a fresh disk was bad here and in the commit thread's own trial, and the others are far better. |

The chain of twelve hops, whose median rose from 3.5-4.2 ms to 4.1-4.8 with the first version of the cycle, took 5.1 to 5.4 ms in three later runs on a busy host, in turn with 5.0 and 5.3 ms for 0.2.0. So it may still be a little slower.
