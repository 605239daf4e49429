# A pinned node that comes back

## The problem

A node with pinned sensors and drives is cut off for 10 s, and the port must be healthy 1 s after that. No other node can run its ticks, so one thread has ten seconds of them to do.
At scale 1 that took 2.0-2.7 s. The guess was that the node which takes over, with three shards on one thread, was the limit. It was 57% busy during the cut. The limit was the node that came back.

## What a trace showed

Each leader wrote a line every 100 ms: its thread's processor time, split into live work, spare time and sockets, its horizon, and the links that were behind. A profile had no hot spot, so all gains came from putting work off.

The port with `--pinned` at scale 0.5 on 4 nodes, which gives each node the load that it has at scale 1 on 8. Logs are in memory, on 8 cores of a busy machine. Each row includes those above it, and each figure is one run.

| Change | What was seen before it | Ticks caught up after, s |
|---|---|---|
| None | | 1.3, 1.3 |
| A lowered worker is raised again while other processors are idle | At normal priority it got 70% of a core, and 30-45% among 8 nodes. Linux wakes a real-time thread where it last ran unless another such thread is there. | 1.05 |
| A new leader's ticks go in order | It had no alarms yet, so its horizon jumped to the present. It never counted as far behind, had 13 MB uncommitted, and its lidars ran four times as fast as its poses. | 1.05, 1.15 |
| Overtaken messages wait for the shard's own backlog and its links' | Logging them made longer the very log from which the drives' backlog was being read. | 0.95 |
| A pinned leader that is far behind feeds its second follower in spare time | Sockets took 45% of the thread. | 0.8, 0.9 |
| Its node's other copies catch up slowly, and their replay waits | Receiving took 30%, and replay 15%. Those logs cannot be skipped, since they hold the drives' commands. | 0.6, 0.6 |

Ticks in order gained no time. They stayed because the rows after them need to know that the shard is far behind.

Never lowering the worker was as quick as raising it again, but would starve a small host, and some kernels stop such a thread for 50 ms each second. So it is lowered for 30 ms, and that also measures whether processors are idle.

Replay first kept one turn in eight. That still cost 5%, mostly for loading snapshots again, so now the planned leader does not ask for its shard while it is far behind with another.

## A reader that never reached the cache

On 8 nodes some links then stayed a constant 600-1,500 entries behind, with their threads half idle. I blamed a lack of cores. But in bytes it was always 16 MiB, the size of the log's cache.
A fetch from the disk ended where the cache began, and by the time it was back the cache had moved on. Fetches now run on into the cache. The same thing had kept a link behind for good after a blackout on a busy disk.

## A worker that stood still

Now and then the node that had taken over stood still for 20-40 ms, during a failover or just as the failed node came back. Its receivers timed out, and those timeouts were not at the failed node's neighbours: in one run 130 of 960.
A record of context switches showed a thread of a restarting node asleep for 35 ms in the kernel's `expand_files`. In a process with threads, each doubling of the table of descriptors waits for a grace period, and those are the moments when sockets are opened.
A node now enlarges the table before it starts a thread. In one run with four faults before and one after, `frozen` overruns went from 2,060 to none. No stall of a leading worker was itself caught in that call.

## The result

Scale 1 at f1ca922, on a quiet 32-core machine with logs in memory. Three fresh seeds, and one run of each.

| Fault | Bystanders on time, % | From 1 s after: on time, informed, % | Longest gap | Direct timeouts, % |
|---|---|---|---|---|
| `cut=10s --pinned`, verified | 99.999, 100, 99.999 | 100; 99.39, 100, 100 | 10.89, 10.62, 10.73 s | 99.97-100 |
| `pause=300ms` | 100 | 100; 100 | 20, 20, 30 ms | 100 |
| `kill=1s` | 100 | 100; 100 | None | 99.3, 100, 100 |
| `kill=1s --gateways 16` | 100 | 100; 100 | 40, 20, 40 ms | 100 |

Six earlier runs of the first row on such machines, before fetches ran on into the cache, were 98.8-100% on time and 94-99.3% informed from 1 s after. In the worst the host withheld 16 s of processor time, and bystanders were 98.5% on time.
Each of the three runs above had 700-1,400 `busy` overruns, and a second incident of 85-266 timeouts. Neither was traced.

## What is left

- A timeout makes decisions uninformed for up to 300 ms more, through the yard. So the ticks must be caught up within about 0.7 s, and a slower processor misses that.
- The catch-up is a third ordering, a third sockets and encryption, and an eighth sinks. Only a lower cost for each message would shorten it further.
- A pinned leader could go on working while it is cut off. That was not built: ten seconds are 105 MB, and the cap on uncommitted work is 64 MiB.
- After all four nodes are killed for 1 s, the port is on time again 1.4-2.2 s after the restart with logs in memory. Each worker is 37% busy in calm and catches up at about twice the clock's speed.
  Ticks in order made no clear difference to that time, but made up to three times the timeouts, since shards that are behind time each other out.
- On one disk for all four nodes, three runs had gaps of 4.3 s, 5.9 s and to the end of the run, the outage included. In a trace on a shared disk, that disk was always busy, and each timeout made a commit wait for it, which caused the next.
