# Lateness

## The problem

Three times the port on four nodes was 8 to 100% on time, with cores to spare. After all nodes were killed for 3 s of a 12 s run, only 37 to 50% of the decisions were on time.
The guess was that lateness makes work, chiefly a record for each timeout and overrun, and that logging those by range would cure both.

A throw-away trace printed a line for each leader every 100 ms: processor time, how far its ticks and sinks were behind, and its timeouts, bytes and entries. Unless stated, figures are single runs on a loaded host of 32 cores, with logs in memory and syncs of 1 ms, and workers kept at real-time priority.

## What it showed

| Finding | Evidence | Change |
|---|---|---|
| The large port began behind the clock | `up` chose tag 0 before it packed the folders, and a node takes twice as long to load as the planner. The first leader ran 0.85 s after tag 0. | `up` allows twice the time, and a node loads its plan once less. That port was then 100% on time and informed. |
| One late shard made others late | Followers replayed on the threads of other leaders, and a shard that was taken over shared one. | [Threads for followers](threads.md#threads-for-followers). Alone, that left the late start at 17% on time. |
| Timeouts made entries | A step that timed out was sealed within 0.25 ms. With scattered tags that was 2,500 entries a second, and a full thread. | After five in a row, haste gets one entry a millisecond. The same shard then made 1,000. |
| Each link read the backlog for itself | With 14 links, some stayed behind for 8 s after the load had ended. | Links at the same entry share the pass. Together with the row above, they caught up during the run. |
| Catching up is bound by one thread | A leader is 40 to 60% busy in calm, and ran at 1.9 to 2.2 times the clock. So an outage costs as long again. | None. It needs a lower cost for each event, or more threads. |

**The guess was wrong for the port.** While it caught up, accounting for overruns, counting timeouts and copying them to the incident log took about 6% of the workers' samples over the run. Ranges would save part of that, and change every reader of the log, so they were not built.

It is right for a zone whose inputs each have their own tags. There each tag times out each silent input, so the records grow with the square of the zone: over a million a second in one shard of the benchmark's scattered `burst`. Closing an input a millisecond ahead would not help, since that is still two million.
That needs one record for all of a step's silent inputs. That shape stays overloaded: 5% on time, on 24 cores.

## The result

An idle machine of 32 cores, with heirs and overlapping syncs too, and workers' priority left to the node.

| | Before | Now |
|---|---|---|
| Three times the port: on time; p99.9; cores | 8, 100, 32%; 25 to 1,255 ms; 14 | 3, 100, 9%; 15 to 119 ms; 18 to 22 |
| All nodes killed for 3 s | 50, 37, 44% | 35, 48% |
| The calm port, cores | 3.3 to 3.7 | 5.0 in one run |
| Free-running on 8 nodes, cores | 6.3 to 7.0 | 9.5 in one run |

So neither problem is solved. The large port no longer falls seconds behind, but its leaders are 70% busy in calm, and it can settle at about 100 ms. The scripts of a paused busy node and of a pinned node's return also still fail. The first states no `cost`, so it gets no threads for followers.

**A lead that was not followed.** A worker that never sleeps [loses its real-time priority](threads.md#real-time-priority-without-starving-the-host), just when it most needs the processor. On a very busy host, after a pause of 40 ms, the large port was 15% on time as it is, and 99% with that rule switched off, in one run each.
The rule stayed, since it also keeps a worker under the share at which some kernels stop it for 50 ms. Sleeping for a twentieth of the time would do that too.

Four reads of cold memory in each overdue step were a tenth of the leader's own code while it caught up. They were removed, or fetched ahead, and that was not timed by itself.

## Tried, and taken out

**Several ticks in a visit while catching up**, so that a federate's memory is fetched once for all of them. Messages then leave the pool for queues of their own, which costs more than it saves.

| Ticks let through in a sweep | 5 ms | 20 ms | 40 ms | 80 ms | 160 ms |
|---|---|---|---|---|---|
| Speed, in times the clock | 1.9, 2.2 | 1.9 | 2.0 | 1.5 | 1.6 |

**Punctual work first** ("Let punctual ticks pass a shard's backlog, and give each federate one tag a sweep"). A shard lets its ticks through in order, so a hot zone holds back its neighbours. The trial let any tick through that was under 250 ms old, and gave each federate an equal share of a long sweep.
The port at scale 0.5 on four nodes, with ten times the readings in five zones from 4 s until a stop at 7 s:

| | Other zones on time | Backlog gone at |
|---|---|---|
| In order | 60% | 12.7 s |
| One tag a visit | 70% | 15.7 s |
| Three tags a visit | 66% | 21.2 s |

The zones still share their links, their commits and the thread's time for sockets, and short visits make each step dearer. To isolate a zone, it needs a shard of its own. [A later design](punctual-first.md#a-hot-zone) did without that.

**A longer cycle after many steps** ("Let many steps earn a longer cycle"). Three of the calm port's five entries in a tick hold a few stragglers. Holding those to the 5 ms grid cut the entries from 580 to 450 a second.
But side by side the port took 5.36 and 5.33 cores with it, and 5.36 and 5.45 without.
