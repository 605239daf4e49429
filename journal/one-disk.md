# Three copies on one disk

## The problem

The port's first runs on 4 nodes with three copies had 25-53% of brake decisions on time. The same run with its logs in memory had 100%, so it was the disk.

What one copy logs each second, from a parse of the log:

| | MB/s |
|---|---|
| Messages emitted | 102 |
| Messages accepted from other shards, mostly lidar | 43 |
| Snapshots, every 4 MiB (12.6 of it is users' state) | 30 |
| Deliveries to sinks | 7 |
| Steps, and records' heads | 14 |
| All | 196 |

Three copies are 590 MB/s, and following the logs to verify them reads 200 more. Logs use direct I/O, so those reads reach the disk.

## A wrong guess: short runs predict long ones

On a quiet machine three runs of 10 s were 100% on time. Three of 60 s were 86%, 51% and 68%, with lags of up to 10 s.

Four `dd` writers showed why. Writing new files, the virtual disk took 900-1,300 MB/s for about 17 GB, and then 170-400 MB/s for 18 s. Overwriting the same 6 GB, it kept 1,100-1,800 MB/s for the whole 40 s.
A 60 s replay window is 35 GB of new space before the first segment is recycled.

So the port's driver shortens the window until all copies hold 9 GB. This is a setting in the port's own file, made because it puts twelve busy logs on one disk. The runtime's default is still 60 s,
and **with that default this run fails on this disk**.

## What was tried

`--nodes 4 --for 60s --verify`. Rows with the same letter ran alternately on one machine, and only those can be compared.

| | Change | On time, % | p99.9, ms | Cores |
|---|---|---|---|---|
| | A 60 s window | 86.0, 51.5, 68.3 | 3,100, 10,200, 8,800 | 3.6, 3.2, 3.4 |
| A | A 15 s window | 99.627, 99.998, 99.976 | 48, 20, 36 | 4.05, 3.92, 3.99 |
| A | And bulk shards commit at most every 10 ms | 99.999, 99.999, 99.999 | 24, 26, 26 | 3.60, 3.52, 3.55 |
| | And TLS (8bbcd0d) | 99.952, 99.524, 98.810 | 37, 52, 54 | 4.02, 4.07, 4.32 |
| B | 2ee7440 | 99.960, 99.704, 95.986 | 36, 47, 79 | 4.18, 4.34, 4.43 |
| B | And the verifier spreads its reads, and snapshots every 6 MiB | 99.991, 98.836, 98.105 | 31, 64, 69 | 4.07, 4.49, 4.51 |
| | And clock estimates (3e593a0) | 99.614, 99.201, 99.448 | 55, 69, 60 | 4.26, 4.40, 4.32 |

- **Spacing bulk commits** is a real gain. Billing made 1,600 of the port's 4,800 entries a second, for 0.2% of its bytes. At first it applied beside any shard with deadlines, and eight tests of small
  federations failed on the 10 ms that it added. It now applies only where the planner expects such shards to keep the node busy.
- **B shows no gain.** Both sides got worse from run to run as the host's load rose, by more than they differ. The change stays only because it asks less of the disk.
- **Everything after A is worse than A**, and it is not known how much of that is TLS and how much is other hosts. They were never run side by side.

## Fewer bytes

"Pack notes, and give ids by their distance" (2759df7) took a copy from about 190 to 174 MB/s. Snapshots are now 15 MB/s, of which 7.9 is users' state and 3.3 queued messages. Steps and heads are 7.
What remains is payload: 102 emitted, 42 accepted and 7 for sinks.

| Not done | Why |
|---|---|
| LZ4 | On a segment from before the packing it saved 24% at 1,040 MB/s, or 20% at 1,520. That is 0.13 to 0.19 cores on the way to the brakes, and the packing takes some of the same bytes for nothing. |
| zstd, level 1 | 33% at 320 MB/s, which is 0.6 cores. |
| A sink's record that points to the payload | At most 4% of the bytes. |
| A shorter replay window on followers | A subscriber's cursor would be refused after a failover. |
| A verifier that reads from memory | One copy would have to write through the page cache, at twice the CPU (log.md). |

**The default window still does not fit this disk.** It is 31 GB of new space, against the 17 that the disk takes at full speed, so the driver still shortens it. Leases took the disk off the path to the brakes,
but only for a second at a time. One run of 90 s with leases and the 60 s window, on an otherwise idle machine, left 33 GB and was 43% on time, with lags of up to 7.8 s.
The first of its large incidents began at 27 s, after about 14 GB. The short window was not run beside it.

## Thirty minutes with the default window

Scale 0.25 on 4 nodes, from before leases, on a machine whose load average was 40 and more throughout. So its 93% on time says little.
The logs reached 8,381 MiB within four minutes, and stayed there. From the seventh minute on, the nodes together held 519 to 542 MiB, the most at first.
`tagwarden up` itself was not flat. Its memory grew from 112 to 193 MiB over 2.8 million timeouts, and its files by 7.5 MiB a minute.
