# Punctual work first

## The problem

[The first look at lateness](lateness.md) left four collapses: three times the port, a zone with silent inputs, a hot zone, and a busy node's pause. In each, the lateness outlasted its cause or spread to bystanders.

The same throw-away trace printed each leader's processor time, lateness, timeouts and entries four times a second. Three of the causes were then reproduced in the simulator, in `tests/recovery/lateness_test.cpp`, before they were mended.
Unless stated, figures are single runs on a loaded host of 32 cores, with logs in memory and syncs of 1 ms. Only large differences mean anything.

## A saturated worker lost its priority

In a collapsed run at three times the port, leaders that were 50 ms behind got only 82% of a processor, and 5.2 of 6 million overruns were `frozen`. They had been [lowered](threads.md#real-time-priority-without-starving-the-host), and other programs took their processors. That made them late enough for 37 takeovers in 6 s.

| When is a worker that never sleeps lowered? | Verdict |
|---|---|
| Always, and raised again while processors are idle | The old rule. Beside a batch job none is idle, which is just when priority matters. |
| Never | It would starve a small host. |
| If it has to wait for a processor itself | One worker on one core never waits, and starves everything. |
| If a thread of normal priority cannot get 10 ms in 100 | Built. That is the harm itself. It costs a tenth of a core at normal priority, and only while the worker is saturated. |

Being lowered also kept a worker under the share at which the kernel stops it for 50 ms, so it now rests for a sixteenth, 0.25 ms at a time. The first version rested only where the kernel has that limit. But without the limit, the kernel's own threads on that processor depend on the rests.

With a pause of 100 ms on every node, that port went from 14% on time, late to the end of the run, to 93%, with the pause worked off in a quarter of a second. The later run had the first two changes of the next section too. Its other misses came with takeovers in its last second, which were not traced.

On an idle machine, with no pause, three runs were 5, 100 and 100% on time before, and 50, 100 and 100% after. Both bad runs were the first on a fresh virtual machine, whose host withheld 52 and 7 s of processor time from them, against about 1 s in the others.

## A zone with silent inputs

Where each of 200 inputs has tags of its own, each step times out every silent input. The guess was that the records were the cost. They were one of four.

The benchmark's scattered `burst` with 4,400 machines on four threads, whose peak is about all that those can do. Each row includes those above it.

| Change | What was seen before it | On time | Worst lag |
|---|---|---|---|
| None | | 37% | 1.9 s |
| One record for a step's timeouts | 23 bytes for each, in every copy and again in the incident log. | | |
| An overdue federate times out in its visit | Timeouts fired only between sweeps, so the zone made one step in each. In the simulator it gained 2 ms of tags in 200 ms. | 52% | **4.6 s** |
| A silent input is closed through the last overdue message within 10 ms | Each timeout still took about 200 ns, and together they were 30% of the thread. | 65% | 1.1 s |
| Timeouts wake the thread twice a millisecond at most | Each deadline had a wake-up of its own, which made 15,000 turns a second on a thread. | 98% | 1.5 s |

The 52% also has the surges of the next section. Holding sources back makes more inputs silent, which is why the worst lag rose until closing by range was built.

The earlier entry turned closing ahead down, since a punctual zone cannot close past its next deadline. That is true. But a late zone can, and the later it is, the fewer timeouts it makes: one for each input in each of its senders' periods. So the cost falls when the thread is short of time.
A federate that may raise its own maxwait, has reply inputs or sits in a seat is still closed tag by tag.

A set of silent inputs with one shared frontier would make a step's cost independent of their number. It was not built: every reader of an input's frontier would have to know of it, and the reaction must still be shown each silent input.

**Overruns are not logged by range.** While the port caught up, working out and counting them took about 5% of the leader, nearly all of it in cold memory, and encoding them under 1%. The log had as many bytes for each event as in calm. Two more of those reads are now fetched ahead, which was not timed.

## A hot zone

A shard lets its ticks through in order, so that after an outage its sources stay in step with their readers. With five zones at twenty times their readings, that made every zone as late as the hot ones.

| Option | Verdict |
|---|---|
| An equal share of each sweep | [Tried before](lateness.md#tried-and-taken-out), and it gained little. The thread, its commits and its links stay saturated. |
| Demote whatever is overdue | At first everything is equally overdue. |
| Hold back sources that outrun the plan | Built. Timers cannot surge, so only a source's own actions or a client can. |
| The same for their readers | Not built. A reader of planned 1 kHz timers would look like one. |

Such sources then run in spare time, and only while little is uncommitted, so the commits of the others stay short. They are held only if the shard loses ground with no outage to explain it. Otherwise a pause would blind a quick sensor's reader for nothing.
A first rule for new leaders also held any such source that was 10 ms behind the ticks. One seed in 3,100 showed that to delay an ordinary recovery, so the thread must now have been without a rest too.

At scale 0.5 with `--surge 20`, the zones outside it went from 50.8% on time to 99.7%, and their p99.9 from 6.7 s to 48 ms. Half of that run is before the surge. Another seed did [much less well](#all-together).
The price is that the hot zones decide on time and blind, with 4 million tardy readings, where they decided seconds late. That is what their maxwaits ask for. A surge from clients is not covered.

## A guest that sinks its host

Three threads were each 75% busy, and one node was paused for 2 s. The shard beside the one that was taken over fell 4.3 s behind, and stayed late for 24 s.

The guess was that the two leaders share the thread equally, so a guest that has not rested for 50 ms now runs in spare time. In the simulator that alone changed nothing. The harm was done earlier: the takeover's replay had 2 ms or more in each turn, and the host's live slice 0.2 ms.
A replay that takes over 50 ms now goes on in spare time too. The bystander then fell 0.2 s behind.

Spare time is a fifth of the thread at least, so a host that is over 80% busy still loses a little ground until its guest leaves. In one run on a badly stalled machine the handback took 11 s, which was not traced, and the bystander fell 0.8 s behind.

## Sources that the planner took for idle

A source that schedules its own action again counted as one event a second. So the scattered `jitter` got one thread on each node, 70% busy, with its followers on it too. Such a source now counts at its `rate`, 100 by default as for a port, with a tag of its own for each event.
`check` now also warns of a federate that needs more than a core by itself, as the scattered `hub` and `c` do.

## All together

An idle machine of 32 cores, with three runs of 5ed5f37b and 18140d44 in turn, on seeds that nothing was tuned to. The first pair ran on the fresh machine, whose host withheld 20 and 6 s.

| On time, % | Before | After |
|---|---|---|
| Three times the port, from 1 s after a pause of 100 ms on every node | 4.6, 9.0, 99.9 | **20.9**, 100, 100 |
| Zones outside a surge of twenty times, at scale 0.5 | 51, 51, 51; p99.9 of 6 to 11 s | 90, 92, 89; 0.4 to 0.8 s |
| Scattered `jitter` | 96, 11, 100; 7.8 to 9.5 cores | 100, 100, 100; **12.6 to 15.2 cores** |
| Scattered `burst` | 4, 8, 5; 18 cores | 11, 14, 17; **24 cores** |
| All nodes killed for 3 s, before the worker rested on every kernel | 32, 44, 51 | 47, 49, 50 |

`jitter` pays for a second leading thread on each node, and for threads for its followers. That was kept, since without them one run in three collapsed.

Later, on a contended host, three times the port was 38, 53 and 100% on time with 5b338eb4, against 100, 10 and 18% with 541f04e3. Its first run was less informed (5% against 11% at worst) and took more cores (23.7 against 21.6). Free-running sensors and a cut each [collapsed once](cost-of-a-commit.md#the-whole-port-before-and-after), which they did not with 541f04e3. So on such a host this work is not shown to pay.

## What is left

- Three times the port still collapsed in each first run on a fresh virtual machine. In one local profile, two thirds of all samples were in the kernel's first touch of new pages, so that is the likely trigger. It was not traced there.
- A hot zone is not yet isolated. Its shard takes in the other shards' spare-time readings as live work, which was [mended later](stalls.md#a-held-surge-flooded-its-receivers).
- The full `burst` is overloaded. A quarter of it was 98% on time on four nodes, but with 24 shards each has 23 links, and each thread was half busy before the burst began.
- An outage is still worked off at 2.5 times the clock. Timeouts and overruns are under a tenth of that time, so only a cheaper event or more threads would shorten it.
- A pinned node's return cost bystanders 2 of 632,400 decisions in one run, against 2,371 in one before. That is too few runs to call it mended.
