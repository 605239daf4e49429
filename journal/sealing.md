# When a batch is sealed

Most of these rules were replaced by [one cycle](cycle.md).

## The problem

At first a shard sealed a batch as soon as it had anything. But a commit costs 0.1 to 0.2 ms of CPU [whatever its size](log.md#the-real-log), and a packet or two for each copy.
Holding a batch open saves those, and adds to the lag of all that is in it. One fixed spacing was [tried on one-core machines](scale.md#what-the-machines-were-short-of): it did as well in one pair of runs
and worse in another, and it delays a shard that is idle. So each rule holds a batch only where there is a sign that this pays.

| A batch stays open | For | Commit | Figures |
|---|---|---|---|
| In a bulk shard beside busy ones with deadlines | 10 ms | d09ea10 | [Three copies on one disk](one-disk.md#what-was-tried) |
| While earlier ones wait | 0.25 ms for each, up to 1 ms | 97afc97 | Below |
| If nobody awaits it | 25 ms | af252b4, 4da95d5 | [Scale](scale.md#what-the-machines-were-short-of) |
| Under a lease on a small host, while one is on its way: [since removed](small-machines.md#one-batch-on-its-way-removed) | A hop at most | af252b4, c616304 | [Scale](scale.md#what-the-machines-were-short-of), [leases](leases.md#round-trips-that-are-not-free) |
| If another tick is about to come | Up to 1 ms | 6262394 | Below |

Three of them were first too wide. Bulk spacing beside any shard with deadlines slowed small federations, one batch at a time on every host made a hop take 6-8 ms of its 4 under delay, and the last rule counted deadlines as ticks.

## While earlier ones wait

Simulator seed 7088226 left a follower behind for good, with a shard that wrote 16,000 entries a second. A batch now follows the last by 0.25 ms for each one that is still waiting, up to 1 ms (97afc97).
On the simulator of that day, the seed went from 954,484 entries and no recovery in 30 s to 4,290 entries and a complete stop after 1.1 s. A seed means another run now.

A limit of two batches in flight was not built: the third would miss the sync that it can share today. What the spacing adds to the brakes' lag was not measured by itself.

The simulator's P3 check took the time of writing an entry for the time of its steps. It now allows for the open batch: 1.1 ms after the last entry, or longer only with a freeze or a handover.

## Tags that are not aligned

Each tag had a batch of its own. Now a batch stays open for up to 1 ms if another tick is due within that time and no client waits for it. One run each:

| | Cores, before and after | Packets a second | p50, ms |
|---|---|---|---|
| `hub --size 200` | 1.93, 1.42 | 30,300, 11,900 | 0.5, 0.9 |
| `jitter --size 50` | 2.73, 2.14 | 38,800, 13,700 | 0.6, 1.4 |
| The port, `--unaligned` | 4.07, 4.05 | | 1.5, 2.2 |

The port gains nothing. The first version also counted deadlines as ticks, and a run with 1 ms of delay fell to 96.8% on time with it.

## After a close call

A federate that times out has a hop and a margin, 5.5 ms in the yard, before its reader times out too. With 1 ms of delay, 3 ms of that is on the wire. A throw-away trace of the [late yard chains](skew.md#the-port-at-full-scale)
showed where the rest went. A timeout ends the lease, so slices are 1 ms again, and the message waits for one up to six times: to be sealed, at the follower twice, back at the leader, to be flushed, and at the reader.
The spacing above adds up to 1 ms, since four batches are always on their way. Packets under a rehearsed delay also wait for their sender's slice, by 0.1 ms on average and 0.9 ms at p99.

A step is now a *close call* if it waited for over a hop, and had less than a hop of its maxwait left. Its batch follows the last by 0.25 ms. For the next 250 ms all the worker's shards work in slices of 0.15 ms,
and a busy one still seals only every 0.5 ms ("Hurry the output of a step that nearly ran out of time", 2719438). Calm runs have no close calls, and their lag, cores and packets did not change.

Scale 1, logs in memory, one run each, on eight cores of a shared machine. The second stages time out 4,000 times.

| Slices | For | From a step to its reader, p50, p90, p99 in ms | Knock-on timeouts |
|---|---|---|---|
| As they were, two runs | | 4.5, 5.8, 6.6 and 4.6, 5.9, 6.8 | 645, 545 |
| 0.15 ms | 20 ms | 4.3, 5.1, 6.4 | 356 |
| 0.3 ms | 100 ms | 4.6, 5.7, 6.7 | 521 |
| 0.15 ms | 100 ms | 4.1, 4.6, 5.2 | 0 |
| 0.08 ms | 100 ms | 4.0, 4.6, 5.6 | 0 |

It must outlast a tick of the late feed, because the followers and the reader are on other nodes and know only of their own close calls. So the first late tick can still take them by surprise.
While feeds are late it costs 3-14% more packets, and about a tenth more CPU with delay. Short slices at all times were not tried, as one-core machines are short of both.

**The first version had no limit.** The simulator can now charge for work, and there a thread that took over a second shard was slow to catch up: 14,700 timeouts against 1,925. So slices go back to their usual length once
the thread has not slept for a while. After a pause in the port, with 14 runs each, there were knock-on timeouts in 8 runs without short slices, in 5 with a limit of 10 ms, in 2 with 20 ms and in 1 with none. It is 50 ms.

**It also hurt a thread with a backlog.** When a pinned node came back after 10 s, three runs on a slow quiet box had 25,000, 40,000 and 11,000 `busy` overruns against 2,200, 2,300 and none before,
and bystanders were 99.7% on time in the two runs that did not collapse, against 99.99% and 100%. Such a thread does sleep between portions of its backlog, so the limit above never applied.
Switches in a throw-away build pointed at the slices, and not at the changes to the incident log that were suspected too. They now stay long for 50 ms after any work on a backlog.

| `busy` overruns after a cut of 6 s, in memory | Seed 821 | 823 | 824 | 825 |
|---|---|---|---|---|
| Short slices throughout | 2,942, 734 | 15,247, 1,671 | 0 | 21 |
| None with a backlog | 132 | 774, 0 | 38 | 0 |
| None at all | 704 | 13, 4 | 3 | 0 |

After a pause, three runs had 98.1-100% of their timeouts at direct neighbours, against 98.8-100% without this limit.

Wider margins were turned down on paper. Another 0.5 ms a hop would cut the wait of most fusions from 25 ms to 19, which is inside their lag under packet loss.
