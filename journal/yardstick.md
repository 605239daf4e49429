# The yardstick

Every figure of 0.1.0 came from a port that ticks on one grid, on a quiet disk. Sensors with their own clocks, bursts, slow disks and starved processors
were known to be much worse, but no command in the tree showed it. These are the decisions behind `--free-running`, `--surge`, `sync=`, `starve=`, `--scattered` and `./dev bench field`.

## Jittered readings

| Option | For | Against |
|---|---|---|
| A chain of actions, each scheduling the next | One step for a reading | The planner takes rates from timers, so it would see none. And only timers leave out the gap between two runs, which the ledger's check relies on. |
| A timer at the sensor's own period, whose tick schedules the reading | Rates, stops and the ledger work as before | Two steps for a reading: 525,000 more steps a second at scale 1 |

Only the second was built. Moves fall on the ticks and not on the readings, so the check needs a phase and a period for each pose, and no jitter.
The reference port keeps its own types, so that its figures stay comparable.

A surge's larger scans first had a connection of their own. That was wrong once `informed` went by each connection's newest message:
the last large scan of a surge, if tardy, would have stayed the newest until the next ship. They now share the lidar's connection, with the three more layers optional.

## What is informed

The report followed a timeout downstream by equal tags. A free-running guard never shares a tag with its fusion, so most of what it missed went uncounted.
It now also follows each connection's messages: one that was tardy, or written blind, spoils its receiver until the next.

Applied to every connection, that would change the aligned port's figures, where one late scan would cost four decisions and not one.
So a message on a tick of its receiver counts for that tick alone. Connections on which all messages are like that need no record of their tags.
The others cost `up` about 12 bytes for a jittered message, for a minute or so. A hold ends after 1 s, or one tardy message on a quiet connection would spoil the rest of a run.

Both rules were applied to the same runs, at scale 0.03 with late lidars, a pause and a late yard stage. Of about 36,000 brake decisions, these were blind:

| Port | By equal tags | Now |
|---|---|---|
| Aligned | 2,449 | 2,449 |
| `--gateways 2` | 2,409 | 2,409 |
| `--unaligned` | 1,242 | 4,883 |
| `--free-running` | 1,534 | 5,249 |

## Faults

`sync=` sleeps after the real sync, on the same thread, until the time is up. `starve=` is signals from `up`, on a grid of 20 ms, so a late signal does not shift the next.

## Random federations

A sink must know the right answer without running the federation. So every member has a beat, its own or its lead's, and says a hash of the newest message of each input.
The sink works back from there to the sources. That is at most 300 hashes, which the drawing sees to, and it counts in the nodes' cores.

## First figures

One run each of 4 to 10 s, with logs in memory, on a 32-core host whose load from other work was 40 to 90. They show where the cliffs are, and no more. No answer was wrong.

| Run | Messages/s | On time | Cores |
|---|---|---|---|
| The port, `--free-running`, 8 nodes | 2.04 million | 30% | 10.0 |
| `--surge`, 8 nodes | 2.15 million | 100% | 5.5 |
| Every sync 10 ms | 2.04 million | 0%; 63% at scale 0.02 | 3.8 |
| One node of 8 starved by 70% for 2 s | 2.04 million | 34%, and 2% from 1 s after it | 5.7 |
| Scattered `a`, `cycles`, `silent`, `c-sparse` | 1.5 million, 700,000, 260,000, 20,000 | 100% | 7.9 to 8.8 |
| Scattered `random`, `jitter` | 1.4 and 2.1 million | 47%, 28% | 9.4, 9.0 |
| Scattered `burst`, `hub`, `c` | 3.7, 1.6 and 2.0 million | 0% | 5.8 to 8.8 |
| `far`, and scattered `sites` | 500,000 and 2.8 million | 0%, with lags of 17 s and 9 s | 2.4, 2.6 |

## A first look at the cost of unaligned tags

A throw-away build of 0.1.0 let each worker wake only so often, after a burst of eight, and seal once a round. `jitter` on 8 nodes, 500,000 messages a second, logs in memory, one run each on a loaded machine. All were 100% on time.

| Least time between wake-ups | Cores | µs a message | Lag p50, p99.9 in ms | Packets a second |
|---|---|---|---|---|
| None | 6.6 | 13.0 | 1.4, 2.7 | 26,400 |
| 0.5 ms | 4.1 | 8.1 | 1.9, 3.9 | 47,100 |
| 1 ms | 3.6 | 7.2 | 3.1, 6.5 | 26,900 |
| 2 ms | 2.8 | 5.5 | 5.8, 11.0 | 15,900 |

So wake-ups are about half of the cost, and spacing them does not reach 4 µs by itself. At 1 ms a third of the samples were still the kernel's. The largest function of ours was the calendar's tree, which has a page for each distinct tag,
and malloc and free together took about as much again.

## What 0.1.0's runtime does

The branch `yardstick-0.1.0` is 825fc35 with the faults `sync=` and `starve=`, and cb4b7fc's drivers, port and shapes. Two things differ from cb4b7fc. Its port has no keys. And its report follows timeouts
by equal tags alone, so it overstates *informed* wherever sensors run free; that figure is left out here.

The two ran in turn on an idle 32-core machine, three times each, with seeds 7101-7103 and one thread a node. Runs lasted 4 to 8 s, of which the first 2 are not timed, and one that had fallen behind was suspended 2 s after its end.
The port's logs were on the disk, and those of scale 3 and of the shapes in memory. The port ran without `--verify`. No shape gave a wrong answer. Each range is over the three runs.

| Run | Million messages/s | 0.1.0: on time, % | p99.9, ms | Cores | cb4b7fc: on time, % | p99.9, ms | Cores |
|---|---|---|---|---|---|---|---|
| The port, calm, 4 nodes | 2.04 | 100 | 9-17 | 2.8-2.9 | 100 | 9-14 | 2.8-3.1 |
| `--free-running`, 8 nodes | 2.04 | 0.05-74 | 850-3,900 | 8.7-9.7 | 1-11 | 2,400-5,000 | 9.2-9.6 |
| `--surge`, 8 nodes | 2.2 | 100 | 12-15 | 5.0-5.5 | 100 | 12-13 | 5.4-5.8 |
| `--surge 10` | 2.5 | 35-44 | 2,500-3,600 | 5.1-6.2 | 35-41 | 1,600-4,500 | 6.0-6.4 |
| Every sync 10 ms | 2.04 | 52-66 | 51-52 | 3.4-3.6 | 55-66 | 52-54 | 3.5-3.8 |
| One node of 8 starved by 70% for 2 s | 2.04 | 95.6-99.9, then 100 | 40-87 | 4.9-5.6 | 94.9-98.2, then 100 | 88-181 | 5.5-6.3 |
| Scale 3, 4 nodes | 6.1 | 0 | 630-1,600 | 5.7 | 0 | 1,400-2,900 | 5.6-5.7 |
| Scattered `a` | 1.5 | 100 | 6-26 | 8.5-8.8 | 100 | 7-32 | 8.5-8.8 |
| `cycles` | 0.70 | 100 | 22-26 | 8.9-9.0 | 100 | 20-23 | 8.9-9.0 |
| `silent` | 0.26 | 100 | 64-75 | 8.3 | 100 | 66-73 | 8.3 |
| `random` | 0.88, 1.96, 1.88 | 100, 10, 23 | 5-2,200 | 8.4-9.3 | 99.5, 3, 4 | 50-3,100 | 9.1-9.2 |
| `jitter` | 2.04 | 58-88 | 66-125 | 9.3-9.4 | 0.8-72 | 71-785 | 9.3-9.4 |
| `burst` | 3.1-3.6 handled | 0 | 3,000-3,400 | 9.1-9.3 | 0 | 3,000-3,600 | 8.9-9.6 |
| `hub`, `c` | 1.0-1.3 handled | 0 | | 8.3-8.7 | 0 | | 8.4-8.8 |
| `far` | 0.02 handled, of 0.5 | 0 | | 2.2 | 0 | | 2.2-2.3 |

In every scattered run on 8 nodes the nodes took about a core each, whatever the load. And cb4b7fc is somewhat dearer than 0.1.0: it used 6-16% more cores in `--surge` and did worse in each pair of `jitter` and `random`. The cause was not looked for.
