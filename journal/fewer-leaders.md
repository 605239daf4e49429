# Fewer leaders

## The problem

The planner gave every node a shard, and no run on 100 one-core machines had been healthy. On a real disk a commit takes 0.95 ms of processor time, and a bare probe's takes 0.5, so it cannot be made much cheaper. Each shard cost about 0.2 cores however little it did, and 0.39 with vehicles. So there must be fewer.

A trial that ignored pins, `apart` and racks let only every second or third node lead. These are calm runs of the reference port on 100 such machines, in turn on one noisy cluster. None was healthy.

| Nodes that lead | On time, % | Takeovers | A node's cores: median, most |
|---|---|---|---|
| All | 91.3, 84.2, 78.7 | 390-455 | 0.40, 0.56 |
| A third | 96.9, 94.3, 99.2 | 91-97 | 0.21, 0.47 |
| A third, with commits on a grid | 97.1 to 99.6 in six | 42-80 | 0.17, 0.36 |
| Half, with the grid | 98.8, 95.7, 96.9 | 83-145 | 0.22, 0.41 |

## How many

The planner does not know a host's cores, and 1.4 million events a second are light for one node of four and too much for one core.

| Option | Verdict |
|---|---|
| Charge each shard a fixed cost in `Burdens`, and let nodes fall idle | Not built. It moves single pieces, and only the last to leave a node would see the gain. It also runs only on more than 8 nodes. |
| Always a third | 8 nodes would have two leaders with two threads each, so no fewer shards than with four. |
| State `cores` in the cluster file | One more key that all must get right. `threads = 1` already says that a node is small. |
| **Count the leaders first, in steps, and place on those as before** | Built. Spreading is cheap while followers have nodes to themselves, so a third of the nodes lead from 150,000 events a second each, and half from 530,000. |

At least three nodes lead, since the load is a guess. In a cluster of up to five all do: there three leaders would still follow each other, and the fault tests that need five leaders keep them. `employ_idle_nodes` was to go, but METIS leaves parts empty where it has few bundles, so it stays for up to 8 leaders.

**Wrong guesses.** The first rule added leaders one at a time past half of the nodes, each with a whole thread's load. That gave 1,500 vehicles six leaders with 250 each, about 0.7 cores on one thread before the surge. It was changed on paper: a leader that must also follow keeps half a thread free. The first rule also put 80 reactions of 1 ms at one tag on three nodes, since they come only once a second. An older test caught that, and stated costs now count against the `hop`.
The free-running port looked as if four leaders would do, like the aligned one. With one thread each it was never on time, and with two it took more cores than on seven leaders (9.0 against 8.2).

## Copies

With three racks in turn and every third node leading, all leaders would stand in one rack. So each stretch of the ring gives a node that has no leader beside it, and whose rack has the fewest.

Choosing the least used of the six nearest nodes as followers was built first ("Read leads, allowances and peak rates from the files"). It gains nothing where leaders are spaced, and it moved the copies of small federations with pins away from their neighbours, which tests and the manual rely on. Copies go to the neighbours again.

## Bulk shards

Each leader of the reference port also had a bulk shard, linked to all the others. Busy leaders now leave that work to one of them.

## What each gained

Both plans ran at once on the same 16 cores of a busy box, for 6 s, with logs in memory and syncs of 1 ms. These are single runs, and all were 100% on time and informed.

| Reference port | Shards | Cores | Median lag | p99.9 |
|---|---|---|---|---|
| 4 nodes, before | 8 | 5.41 | 7.5 ms | 12 ms |
| With bulk work gathered | 5 | 5.14 | 7.6 ms | 11 ms |
| 8 nodes, before | 16 | 8.26 | 6.0 ms | 10 ms |
| With four leaders too | 5 | 5.53 | 8.2 ms | 14 ms |

The price is 2 ms of lag, since a thread has twice the federates at each tag. The targets of 3.0 cores for four nodes and 5.0 for the free-running port are not met: both need every node to lead.
On the real disk, which builds were using too, 8 nodes were 0% on time before and 18% after. That says little.

These are the planner's estimates, by its earlier count of packets. **Neither size was run on separate machines.**

| Scale, nodes | Shards | Packets a second: all nodes, the busiest | Most peers |
|---|---|---|---|
| 1, 100, before | 108 | 309,000, 7,100 | 32 |
| After | 36 | 163,000, 5,400 | 32 |
| 10, 1,000, before | 1,103 | 3.2 million, 9,900 | 106 |
| After | 361 | 1.8 million, 8,700 | 77 |

## What it costs a takeover

A lost node now concerns twice as many federates, as it would among four nodes. The heir leads nothing else. The reference port on 8 nodes lost one for 2 s, with both plans at once on a box whose load average was 140 to 300. Eight leaders were had by `--threads 1`, which also puts followers on their threads.

| Missed of 2.1 million | Four leaders | Eight |
|---|---|---|
| A cut | 6,057 | 6,677 |
| A kill, in three runs | 11,189, 1,599, 3,069 | 973, 2,388, 634 |

Those runs cannot say how many. These are of 95e77211 and f59e0f14 in turn, on a host that ran nothing else, with the fault on a node that leads in both.

| Three runs each | Now | Before |
|---|---|---|
| A cut: missed of 2.1 million; p99.9 | 0, 695, 746; 27-31 ms | 0, 0, 0; 10-16 ms |
| A kill: missed; informed; p99.9 | 0, 0, 0; 99.89-99.96%; 25-29 ms | 0, 0, 0; 99.98-100%; 14-19 ms |
| Cores | 4.0-4.3 | 6.5-7.1 |
| One shared real disk and no fault (47b775fb): on time | 100, 100, 87.8% | 100, 38.6, 25.1% |
| 750 vehicles (47b775fb): the nodes' cores in the healthy run | 4.7, with cheaper ticks too | 8.0 |

**The takeover is worse than before, beyond the old range.** The runs do not separate the planner from the other changes of those commits, such as the rules for crowded copies. We keep it because a lost leader is rare, and costs about one tick of one shard. The third of the cores and the slack on a disk count in every second, and the old plan lost most of its decisions in two of those three runs. A takeover that misses nothing is still the aim, so this is a debt: a shard now has twice the federates to take over. It was [paid later](cold-memory.md#a-takeover-of-a-large-shard).

A light federation on a large cluster crosses no more shards than before, so a lone request or a quiet chain should lose nothing; that was not timed.

## Vehicles

The aim was 375 vehicles on a thread, once a tick was three or four times cheaper. A thread has about 275 today, and that is unchanged, since a worker's part of a tick was still 41 to 45 µs when this was written. To get 375, `events_for_a_holders_message` must fall from 12 to 4, which takes the full field port from 16 realtime shards to about 10.

A pool of over about 100 vehicles has a thread of its own, and so has one whose ports state a large `peak_rate`. The planner cannot know of a surge otherwise.

**That has not been shown to confine a surge.** The field port states no peak. In a trial it did, with 300 vehicles and a surge of 25, on that same busy box. The zones outside it were 67 and 56% on time, against 60 and 48% without, and the nodes took 7.2 cores against 4.2. Those zones still share the edge's threads and the vehicles' processes with the surge.

`plan` said 1,900 packets a second for nodes that carried 46,000. It now counts 2.3 datagrams for a seat's tick, and the copies' and links' bytes. For 750 vehicles on 12 nodes it says 67,000 for each of six leaders, and 10,000 to 19,000 for a follower. That takes spare seats as held, and was not compared with a run.

## Not done

The largest zone's share of the tail was not traced. No zone is split, since that would put a commit on its brakes' path.
