# A live log is not held by the lane's window

## The problem

A lane's window shrinks while the round trip stays 2 ms above its least, so that one shard's catch-up does not put a queue in front of the others' live frames.
That rule cannot tell a queue of its own making from a path that has become slower, or that jitters. The window then sinks to 256 KiB, and a shard's whole live log is one lane.
At a round trip of 20 ms that is 13 MB/s. On separate machines 12 to 16 MB were queued, and a commit's p99 was 280 ms where a ping's was 61.

One box shows it with `./dev port --nodes 3 --field --scale 0.1 --vehicles 4 --for 10s --fault at=2s,node=all,delay=10ms`.

## Options

Only the first and the last were built. The others were worked through on paper.

| Option | Outcome |
|---|---|
| No window for lanes, as a trial | p99.9 fell from 400-620 ms to under 60. But a backlog then keeps up to 1.5 MiB in the path, which is 12 ms of a gigabit line. |
| A floor of the lane's rate times the worst round trip | The rate takes some tens of milliseconds to learn, and the first surge is held meanwhile. A catch-up is fed as fast as it is acknowledged, so its rate is the path's, and its own queue would raise its floor. |
| Take the round trip at the least window as the new least | It follows a step, in about a quarter of a second, and does nothing for jitter. |
| Tolerate the worst round trip that was seen with an empty path | One stall of a virtual machine would switch the rule off for many seconds. |
| The layer above says what is live | Replication knows. It would change every sender, and channels between shards would need a rule of their own. |
| **A lane is live until it has a backlog** | Chosen. |

A lane has a backlog once a mebibyte waits in it, or it has not been empty for a whole span of 50 ms. It is live again when it is empty.
A stall can give a live lane a backlog, and at 256 KiB it would never work that off. So a backlog may still have twice the lane's earlier live rate times the worst round trip of the last second.

## Figures

The command above, in turn with the commit before, on 16 cores of a loaded machine:

| Seed | Before: on time, p99.9 | After |
|---|---|---|
| 1 | 79.3%, 404 ms | 98.9%, 45 ms |
| 2 | 65.2%, 756 ms | 98.8%, 45 ms |

With 10 ms each way the budget of 40 ms is nearly spent, so a hundredth stays late.

The worst lag on simulated paths, from `courier_test`:

| | Before | After |
|---|---|---|
| The delay steps to 10 ms as the rate rises to 30 MB/s | 1,690 ms | Under 20 |
| The same with jitter | 40 ms | Under 20 |
| A second after a stall of 150 ms | 862 ms | Under 11 |
| Live frames beside a catch-up on 400 Mbit/s, after its first 0.3 s | Under 8 ms | Under 8 |

**The cost.** A catch-up that begins gently passes for live for up to 100 ms, and may fill three quarters of the link's window meanwhile.
