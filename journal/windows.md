# Windows that follow the path

## The problem

`far` (three sites 20 ms of round trip apart, 500,000 messages a second, bursts of 300 MB/s) was 0% on time with lags of 5 to 17 s. More threads did not help.
In a burst each pair of nodes carries about 300 MB/s, mostly copies, so 6 MB must be on its way. Figures are from a shared 32-core host with a load of 25 to 50, and logs in memory.

| Limit | It allowed, at 20 ms |
|---|---|
| A lane's window fell to 256 KiB. The least round trip was remembered for 10 to 20 s, so a route that had got longer passed for a queue. | 13 MB/s |
| A link's window was the peer's socket buffer, 2 MiB. | 100 MB/s |
| A lane could run 4 MiB past its first missing byte. | 200 MB/s |
| A copy that was behind had 2 MiB in flight, whatever the log grew by. | 100 MB/s or less |

The injected delay's queue was suspected, and has no limit.

## The transport

Each window is now what the path holds, plus a queue. What the path holds is the highest rate delivered, times the round trip of an empty path.

| Choice | Other options |
|---|---|
| Assume a gigabit until the path shows otherwise | Starting small takes four or five round trips to reach such a burst, on each of three hops. The price: at 100 Mbit/s and 20 ms, a link's first backlog delays live frames by up to 230 ms, for half a second. |
| A packet with almost nothing ahead of it measures the empty path | Forgetting the least round trip after some time, as before. Now that windows grow with it, a standing queue would feed itself. |
| After 16 rounds with a standing queue, busy lanes pause for two | By watching alone, a longer route under load looks exactly like a queue. Pausing the whole link put 96 ms on live frames, and pausing only busy lanes 66 ms, against a usual 30. |
| The queue may be as large as the path | With 2 MiB at most, `far` stayed at 110 MB/s with its windows full: busy workers made each round 35 ms long. |
| A lane's queue jumps to what was delivered in a round | Growing by an eighth a round took the first burst's lag to 92 ms between two simulated couriers. It is now under 70. |

A larger window brought two needs. It is spread over the round trip, so that it does not overflow the peer's buffer. And a worker writes it a quantum at a time, since 10 MB take 6 ms to encrypt.

## Copies

The feeder had a live window, a catch-up window, two rates, a pacing step, three pacing modes, two portions, a lag counted in entries, and `hurried`, which reached from the worker to a field on the wire.
Now a follower grants bytes past what it has synced. A feeder that could not reach the end of the log, and has fallen behind the commits, leaves the rest to the background job.

The quantum does not bound that job, because queueing an entry costs next to nothing: the work comes later, in the transport and at the follower's disk. So old entries have a narrower window: 2 MiB, plus what the path holds,
plus what the log grew by meanwhile. The last term makes it gain on any log that a current copy could follow.

Two versions of the path's term were wrong. Leaving out all that was sent in the last round trip let 16 MiB go at once on any path. Dividing by each entry's own time did the same, since an entry that
arrives just before a sync looks quick. The time is now at least that in which the window was sent.

A test on a long path also found that a follower kept asking for entries that the feeder had yet to send again, so that the feeder went back in every round trip. It now forgets what was sent in earlier passes.

## The result

Single runs on that host. Those marked † had a load of 65 to 90, and under After also the scheduler and the credit that came with these windows.

| Run | Before | After |
|---|---|---|
| `far`, on time: one thread a node | 0.1% | 1% to 73% |
| Two threads | 0% | 100% |
| Three threads | | 100%, and 100%†, with a worst lag under 100 ms |
| The threads that the planner chooses | | 100%†, 97.7%†, 90.6%†, 84%† |
| Scattered `sites`, 2.8 million messages a second | 0% with one thread | 0% with one or two, 100% with four |
| 1% loss and 1 ms of delay, scale 0.25: on time and informed, p99.9, packets | 100%, 25 ms, 638,000 | 100%, 26 ms, 639,000 |
| One node of 8 wiped: bystanders on time | 99.9998% | 100%, 100%†, and on the disk 99.9993%† |
| The same: three current copies after the restart | | 1.0 s†, and on the disk 1.4 s† |
| A pinned node of 4 cut off for 10 s, scale 0.5: the longest gap | 11.1 s† | 12.6 s† |

## What is left

- With one thread a node, `far` is limited by the processor. A burst is 1.2 GB/s through the cipher on each node, and OpenSSL 3.0 does 1.75 GB/s on this host.
- A pinned node that [comes back](coming-back.md) has its copies fed at full speed while it catches up on its ticks, which `hurried` prevented. I blamed that for the last row.
  But with catch-up switched off the gaps were 11.4 and 12.5 s, against 11.6 and 12.9 s with it. The cause was not found.
- A follower's grant is fixed at 16 MiB, which caps one shard at about 300 MB/s at 20 ms, and 120 MB/s at 100 ms. Granting what its disk is expected to sync in a round trip would mean dropping entries whenever it did not.
- A window is now larger than a small socket buffer. With Debian's 208 KiB, on a path of several milliseconds, a busy receiver can lose packets. That was not measured.
