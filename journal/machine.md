# Using the machine

The port at scale 3 on 4 nodes was 0% on time with 26 cores idle, because a node had one thread unless told otherwise. And the default window filled the disk until it slowed, so the port's driver overrode it.
Figures are from a 32-core machine with a load average of 30 to 80, so they compare and claim little.

## Who chooses the threads

| Option | Verdict |
|---|---|
| Each node takes its host's cores | The threads decide the shards, and `init` plans on each host by itself, so the plans would differ. |
| Always as many as there are cores | Each shard costs links, commits and wake-ups. Scale 1 would no longer fit 3 cores. |
| Many small shards, moved between threads as the load is measured | The right answer to bursts, but every cut is a hop and a second logging. Not built. |
| **By the estimated work, up to the cores that the cluster file states** | The plan stays a function of two files. `up` states this machine's cores in the cluster file that it writes. |

The stored plan has the number, and a cluster file with none accepts it. So 0.1.0's folders open with their one thread.

## The estimate

The old one gave a federate the rate of its fastest trigger. That is right on one grid, and 20,000 times too low for a hub of free-running sensors. A sum is 200 times too high for a zone on one grid.
So each flow now carries its grid, a period and a phase, and the tags of a merge are the sum of its distinct inputs, but no more than their common grid holds.

Three guesses of ours were wrong:

- That a hub answers every input. The scattered `silent` shape, with data on 1% of ticks, then came to 12,900 MB/s and 32 shards, since each overrated hub fed a chain of twelve. Outputs now take the geometric mean of the largest input and the sum: 1,800 MB/s and 22 shards.
  That is still far too much, and only `rates` in the file can mend it. Federates with no deadline keep the largest input's rate, or the port's rare moves would swamp billing.
- That rates come from timers. The sensors of `jitter` and `hub` schedule their own next reading, and were rated at one a second. They now get an ingress port's 100.
- That a list has 16 items. `far` sends lists of up to 600 bytes and needs two threads. A list is now at least 256 bytes.

The constants were fitted to the CPU time of each worker thread. What the estimate leaves out, 0.1 to 0.5 of a core, goes to wake-ups and packets.

| The port | Estimated cores of one thread | Measured |
|---|---|---|
| One node, one copy | 0.61 | 0.57 |
| Four nodes | 0.35 | 0.41-0.56 |
| The same, `--unaligned` | 0.41 | 0.66 |
| Scale 3, three threads a node | 0.35 | 0.47-0.61 |
| `--free-running` on 8 nodes, two threads a node | 0.23 | 0.55-0.62 |
| Scattered `jitter`, two threads a node | 0.33 | 0.85-0.87 |

Unaligned traffic was measured while a worker still woke for nearly every tag, and the estimate does not count those wake-ups.
With the threads that were chosen, in runs of 6 or 7 s with logs in memory, scale 3, `--free-running` and `jitter` were 100% on time on 8.7, 11.9 and 15.3 cores. One earlier run of scale 3 had 31,000 timeouts.
`far` was 87% on time and `burst` 33%: their bursts are three and more times the load that the plan sees.

## Hot spots

A plan cannot know where a burst will be, but the largest hubs have the most to lose. The table has the most machines of the five largest zones, 710-840 in all, that one thread got over five seeds.
Splitting a zone shows as fusions whose maxwait falls to 17 ms or less.

| Second balance in METIS | 4 nodes | 8 nodes | Such fusions, at worst |
|---|---|---|---|
| None | 476 | 391 | 74 |
| On each hub, the square of its fan-in | 311 | 204 | 229: METIS moved hubs away from their feeders |
| On each feeder, its hub's fan-in, within 1.3 shares | 285 | 162 | 208: it cut the largest zones |
| **The same, with room for the largest crowd** | 303 | 283 | 50 |

The second row is in e570307. On more than 8 nodes a large zone is cut anyway, and nothing changed.

## History

[One disk](one-disk.md) took 17 GB of new space at full speed, and then a quarter of that speed. No short probe shows such a limit.

| Option | Verdict |
|---|---|
| Shrink the window once syncs get slow | By then deadlines are missed, and the deletes stall the disk further. |
| The planner sets the window from its estimate | A sparse federation, overrated fifty times, would lose history for nothing. |
| **Each node counts its logs' real bytes against its part of the disk** | Chosen. The part is by room, and by a speed that is stated or assumed. |

The weakness is that speed is not measured: a fast disk keeps more than 9 GB only if the cluster file says that it is fast. The window shrinks by one second a second, so that segments are recycled and not deleted.

The port at scale 0.1 ran for 50 s on file systems in memory of 2,400 and 600 MiB, on time and with every message verified. The first kept 17 s of brakes and levelled off at 1,540 MiB. The second kept 9 s and stayed under 570 MiB, and `up` had warned of it. Both kept all of the ledger.

## Bytes

Of the 173 MB/s in one copy of the port, 151 are payloads and 15 snapshots. Blocks and entry heads add 7% on the disk. So little can go without a promise going too.
Free-running traffic is different: nearly every record had a tag of its own, in 9 bytes. A tag near the last is now given by its distance, which took 8% off that log and does the same on links.
A sink's record that points to its payload would save 4%, and was not built.

## The log's threads

`storage/runner.cpp` is now three Asio pools of one thread. With four logs in memory at 2,000 commits a second each, three runs in turn took 0.55-0.78 cores before and 0.62-0.78 after, with the same median of 0.04-0.05 ms.
Retries on a full disk sleep in the slow lane, since an Asio timer would open three descriptors for each pool.
