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
