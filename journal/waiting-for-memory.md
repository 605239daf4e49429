# Waiting for memory

## The problem

The port on one node took 0.7 cores on a quiet host, and 1.1 to 1.3 when the host's other cores were busy, for the same work. A profile put the time in the
ordering core, and there on single loads: 81% of `Stepper::gather` was the read of a queued message's header. A tick touches about 16 MB, each line once, and every
input had a buffer of its own somewhere on the heap.

## Method

The virtual machine has no hardware counters, and its load average was 30 to 95. So two builds ran **at the same moment** on six cores each, with logs in memory:
`--nodes 1`, 3 or 4 s, at scale 0.7 or 0.8. Only figures in one cell can be compared.

| Change | Cores, before and after | Lag p50, ms |
|---|---|---|
| One copy of a message in a pool of pages, shared by its readers | 0.96, 0.71 | 7.4, 3.9 |
| Prefetching a fixed number of federates ahead | 0.88, 0.74 | 6.6, 5.3 |
| Prefetching along the agenda instead; the same for sinks; structs filled in place | 0.85, 0.71 and 0.88, 0.72 | 6.0, 4.9 and 6.2, 4.7 |
| Huge pages for the whole heap. Not kept. | 0.67, 0.70 and 0.70, 0.63 | 4.3, 4.6 and 4.8, 4.4 |
| The pool and the agenda's prefetching, on later code (d883dd5) | 1.15, 0.70 and 1.06, 0.68 | 10.2, 4.8 and 8.5, 4.6 |

- **The pool** takes only the first message of a queue. One waiting message keeps a whole page, so a shard's pool stops at 8 MiB, and the rest is copied as before.
- **A fixed distance** misses where a sweep takes every fourth federate, as for the lidars. Following the agenda costs a second search of it.
- **Filling in place.** Several hot lines were a 16-byte load of what had just been stored in smaller pieces, which the processor cannot forward. `std::min` on tags did it too.

## A wrong guess: that the gain carries over to a quiet machine

It mostly does not. Scale 1 on the disk of an otherwise idle machine, alternately against 4eec27b, in two sittings:

| | Cores | Lag p99.9, ms |
|---|---|---|
| Before | 0.89, 1.07, 1.06 | 14, 67, 157 |
| After | 0.90, 1.03, 0.65 | 14, 18, 8 |
| Before | 0.72, 0.64, 0.92 | 19, 12, 17 |
| After | 0.68, 0.67, 0.71 | 10, 11, 9 |

The best runs are equal, presumably because the shared cache then holds a tick. What changed is the bad runs. The later side also has other new work in it, whose cost was not measured apart.

## Deep queues: tried, and not kept

After every node is killed for a second at scale 1, the shards lead again 0.3 s after the restart. But on a busy host the port had not caught up 5 s later, nor in one run 10 s later. At scale 0.3 it had after about a second.
One run's logs show no shard getting past the tag of the kill for 1.5 s, while the lidars' backlog came in and the sensors ran on. The queues were then seconds deep, and reading and writing
them, outside the pool, was the top of the profile. The worst lag was 4.3 to 5.6 s, against 1.8 s in one run of 4eec27b.

Prefetching in those queues as well brought it to 2.6-3.8 s. That is no cure, and it cost 0 to 13% in calm, so it was dropped. The wait for the backlog is the thing to fix.

## What is left

The profile is flat. The prefetching itself is 8% of the worker, reading the clock before each timed step 5%, and the two passes that links and sinks make over each batch 4% together.

None of these moved it by more than the noise, which is about 3%. Each pair ran at the same moment on four cores each, at scale 1 on the disk, and then with the cores swapped. The host was quiet, so the port took
0.42 to 0.50 cores throughout. The same code took 0.76 to 0.84 on a second machine, and slightly older code 1.3 on a third: the host decides more than any of this.

| Change | Cores without, mean | With | Pairs | Kept |
|---|---|---|---|---|
| Link-time optimisation | 0.46 | 0.50 | 5 | No |
| The ordering core as one unit, with `-O3` and no vectorising | 0.46 | 0.45 | 4 | No |
| Huge pages, again | 0.44 | 0.45 | 4 | No |
| No seal for frontiers alone while there is work left | 0.44 | 0.44 | 4 | No |
| Slices of 2 ms | 0.44 | 0.45 | 4 | No |
| One clock reading for a delivery, not two | 0.46 | 0.47 | 4 | No |
| The turn filled in place, and tags compared by value | 0.45 | 0.45 | 4 | Yes |

The last stays because it is no more code. One load in `Inbound::accept` had 6.5% of the workers' samples in the peers' workload: it read a microstep's four bytes as eight. That line left the profile, but the whole
gained about 1%, so it had mostly been waiting for earlier stores that the next line now waits for.

## Fields that were added behind the prefetch

The scout fetched the first three lines of a `Member`. Later features put two fields behind those which every step reads: its timeouts and its waiting tardy messages. By function the profile still looked flat.
By instruction, three loads had 857 of 10,600 samples of the leaders' own code. The fields now lie together in four lines, which the scout fetches, and none of those loads is among the top sixteen.

A replay had a shorter copy of the scout that stopped before the readers. Once heirs replayed all the time, `Replay::route` was the largest function of the followers' threads. Both now use one function.
The ordering core went from 1,506 to 1,054 samples there, in one run of 4 s each, of the calm port on a loaded host. Neither change was timed by itself in cores.
