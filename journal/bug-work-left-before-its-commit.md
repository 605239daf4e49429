# Work left a shard before any disk had it

**Found by** models testing the connectors, the disks and overload from outside. The first two had been known from reading.

| Find | How it showed |
|---|---|
| `connectors-k8-data-file-contradicts` | All nodes were killed and a data file was edited. A sink got one id with 25, and then with 40. |
| `connectors-k10-clock-contradicts` | The same for a handler that reads a clock. |
| `disk-lease-behind-patient-sender` | After a power cut a guard with a 500 ms maxwait made 0 of 2,000 decisions. It was bound to wait for a planner, which waited ten minutes for a pinned sensor. |
| `stress-k27-timeouts-feed-themselves` | With syncs of 150 ms, one late second caused timeouts without end. |

## Cause

[Leases](leases.md). Work left once two copies had it in memory. If both lost it, it had to be made again: that needs its senders, however late, and the same result.

## Options

| Option | Verdict |
|---|---|
| Never emit the lost tags again | Free in calm, and wrong: some receivers have the messages and some do not, and saved inputs lose their effects. |
| Name data files, mark federates, carry lengths of silence through the graph | Each mends one case. Four earlier readings had each found more. |
| One commit for a whole path, awaited at the sink | One sync and not four, but receivers would need undo. |
| **Commit first, with no option** | Bulk shards, only copies and every timeout already took that path. |

## Fix

The commit gate waits for the commit, always. With leases went the weights of records, receipts for entries in memory, gathered writes, feeding one follower first, and the proof that a restarted copy is whole.

What stays is for old logs. A lease that is still in force at the end of a log binds the next leader once (`shard/lease_bound.cpp`), and keeps the earlier code for those steps. It always binds, since every copy restarts for an upgrade.
The planner went on writing `lease` and `edges` until a [later cut](one-job-each.md#what-is-left-of-the-leases). Links still go back when a receiver has an entry that the sender lost.

## Cost

The full port, three runs of 20 s each in turn, on an idle machine with 32 cores. Only the granting of leases was taken out for this.

| Logs | With leases: on time; p99.9; cores | Commit first: on time; informed; p99.9; cores |
|---|---|---|
| 4 nodes, in memory, each sync made to take 1 ms | 100%; 6-7 ms; 2.7-2.9 | 100%; 100%; 10-12 ms; 3.3-3.5 |
| The same at 3 ms | 100%; 7 ms; 2.8-3.0 | 100%; 100%; 21-22 ms; 2.9-3.3 |
| 4 nodes on one disk | 100%; 7-8 ms; 2.7-3.1 | 99.89-99.996%; 99.3-99.7%; 34-40 ms; 3.9-4.0 |
| 8 nodes on one disk | 100%; 5-7 ms; 4.6-5.6 | 98.99-99.28%; 92-95%; 60-95 ms; 6.6 |

A disk whose syncs are longer than a maxwait now causes timeouts for as long as it is slow, with no trigger. So the fourth find times out throughout, and so does its control. They end when the disk recovers.
Both followers now get every batch, so the planner's estimate of packets rose. It was not fitted again.

## Tests

`CommitFirst.*` in `tests/recovery`. The simulator's rule is back to its first form: nothing leaves before a majority has synced it, and any lease fails a seed.
The tests of a bound now build an old log themselves (`old_lease.hpp`): they put the disks back by 200 ms and append a lease. Random seeds no longer reach a bound.
