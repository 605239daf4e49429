# What limits the scattered shapes

At 20,000 federates on 8 nodes, with random phases and every hop on another node, the [shapes](../bench/README.md#scattered) were to be healthy at 4 µs a message. None was.
Figures are single runs of 4 or 5 s with logs in memory, on a shared 32-core host. **Its speed varied by 1.75 within the hour**: `jitter` on one thread a node took 4.8 cores, and later 8.4.
So compare cores only within a row, and trust the packets more.

## A thread costs a quarter of a core

A thread that flushes every 2 ms to seven others and two copies takes 0.25 to 0.3 of a core for wake-ups, packets and its disk threads, whatever it carries. A message adds 0.9 to 1.3 µs.
Eight threads are therefore 2.2 cores, and a shape with under 800,000 messages a second cannot reach 4 µs.

| Shape | Threads that the planner chose: µs a message, packets a second | One thread a node |
|---|---|---|
| `silent` | 3: 35, 354,000 | 11.5, 47,000 |
| `a` | 2 | 2.4, 42,000 |
| `jitter` | 2 | 2.4, 46,000 |
| `random` | 2 | 3.1, 53,000 |

`silent` has 263,000 messages, but 1.9 million steps, so its floor is about 3 cores. The planner cannot see that 99% of its ticks are silent, and gives it two or three threads unless `rates` says so.

## Links between threads

Each node's work was cut by itself, so every thread had a link to every other: 224 links with two threads a node, and 504 with three.

| Option | Links with two threads, and three | Verdict |
|---|---|---|
| One METIS cut over all nodes | 112, 168 | It balances the whole, and not each node. With 300 pairs on four nodes the heaviest thread was too heavy. |
| **Deal out the connected components, heaviest first** | 112 with two | Threads of one node are within a percent. It is taken only if it has fewer links, and its heaviest thread is at most a quarter heavier. |

`jitter` on two threads now sends 77,000 packets a second. `random` is one component, and gains nothing. Nodes with different numbers of threads are dealt separately.

## Loops

A batch that a loop waited for was never paced, since nothing gathers behind one loop. With 5,000 rings that kept eight threads flushing as fast as they could, on 9.7 cores.

| `cycles` | Packets a second | Cores | Lag p50, p99.9 in ms |
|---|---|---|---|
| Never paced | 177,000 | 9.7 | 7, 42 |
| Always paced, at 2 ms | 42,000 | 4.4 | 17, 31 |

Always pacing would slow one rally tenfold. So the wait grows with the loops that have news, and is a whole flush time from 16. With 64, 2,500 rings never gathered enough to get there, and sent 164,000 packets a second against 65,000.
With 1,000 rings it still hardly engages: 130,000.

A ring goes round up to three times, where the plan counts one. At 2 ms a hop its p99.9 was 45 to 53 ms on the slower host, of 50. So a shard that shares a loop gets no spare time, and flushes every 1 ms.
After a pause of 500 ms at full size the longest gap was 1.2 s on 7.8 cores. Before these changes it lasted to the end of the run, on 10.1.

A ring's next tick waits for its last, so it catches up only while a hop takes under 5 ms. At a load of 50 to 80 from other work, four runs fell behind for good; all were before the limit of 16.

Loops' own bookkeeping was a quarter of the samples, mostly waits for memory. Fetching loops ahead, and a table of each loop's links, took `solve_loops` from 6.2% to 2.6% and `Exports::release` from 5.4% to 2.3%, in runs that were not alike.

## What one thread cannot do

`c` and `hub` send 2.0 and 2.6 million messages a second, each with a tag of its own, to one federate. That leaves 0.5 and 0.4 µs for each.
At 350,000 a second the receiver of `c` took half a core, or about 1.1 µs for each beyond its fixed cost. The profile is flat: the sink's own code is 12%, cipher and copies 15%, and the search for the next event 12%.
Each message is received, logged twice and sent to two copies, which is 400 bytes through the cipher. At 1.75 GB/s that is 0.23 µs, and the sink's code takes 0.16 µs. So even a runtime with no ordering would barely fit.

`check` says so: "sink[0] may need 3.8 cores for 1997500 steps a second", and 3.2 for the merger of `hub`. With 7,000 sources, `c` already fell behind for good on the slower host.

## Bursts

`burst` triples its traffic for a second, to 5.3 million messages. On two threads a node that is 330,000 for each, or 0.7 of a thread on average, and the hot zones fall unevenly on the nodes that they are pinned to.
The planner sees only the calm. It was 85% on time with one thread a node, 73%, 8% and 5% with two, and 98.7% and 79% with three, as the host's speed changed. With 4,000 machines on three nodes it was all on time.
Threads that are added when a burst comes would mend it, and are not built.

`far` is limited by the processor: in its bursts the threads were 75 to 99% busy, and the worst lag was 196 ms of 200.
