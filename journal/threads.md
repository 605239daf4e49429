# Threads, sleep and priority

Figures are from a shared 32-core virtual machine with a load average of 30 to 60, so they compare options and claim nothing.

## One loop for each worker
A worker reads, polls, writes and sleeps on one thread. Separate network threads would add two wake-ups to each hop, and
would make "all that has arrived" a matter of another thread's progress. Calls are accepted on the main thread, and the
socket moves to its worker after the Hello. The directory has a thread of its own, because its first answer loads the plan.

A round reads each socket dry, up to 8 MiB. That is more than the kernel buffers, so a node that wakes from a pause has
seen everything before it times anything out, and a flood still cannot keep it from its work.

## Sleeping
How late a sleep of 300 µs ends, over 3,000 of them on busy cores:

| | p50 | p99.9 |
|---|---|---|
| Asio's `run_one_for` | 798 µs | 886 µs |
| A `steady_timer`, which is a timerfd | 35 µs | 625 µs |
| The same under `SCHED_FIFO` | 31 µs | 76 µs |

`run_one_for` passes whole milliseconds to epoll, so the loop uses the timer. Moving a timer completes its old wait at
once, which looks like an arrival; the loop takes that completion first, or it would spin.

## Real-time priority without starving the host
A few `SCHED_FIFO` workers that never sleep would take a small machine from everything else. So a worker that slept under
5% of the last 200 ms drops to normal priority, and returns above 10%.

The first setting was 50 ms and 20%. On the port, whose workers were 85% busy, it kept them demoted a third of the time,
and one burst was enough. The present setting forgives a burst. It does not help a worker that is saturated: at 96% busy
they were demoted 84% of the time. A federate that spins never returns to the loop, and only the kernel's own limit holds it.

A saturated worker is [now lowered only if it starves others](punctual-first.md#a-saturated-worker-lost-its-priority).

## Where the port's time goes
Scale 1 on four nodes and twelve cores, 8 s each, one run a row:

| Copies | Logs on | Threads a node | `avoid` on time | p50 | Cores |
|---|---|---|---|---|---|
| 1 | disk | 1 | 100% | 5.8 ms | 2.4 |
| 3 | disk | 1 | 61% | 35 ms | 4.9 |
| 3 | memory | 1 | 99.9% | 14 ms | 4.8 |
| 3 | memory | 2 | 100% | 5.6 ms | 6.9 |

The first guess was that workers blocked, on the mapped file of release times or on a lock. Sampling their state every
2 ms never found one waiting anywhere but in epoll. They are simply full: with three copies each also replays two other
shards, and a profile has ordering and replay on top, with sockets far down. (Followers [no longer do](failover.md).) The one disk is the other limit. It takes
550 MB/s of writes, and the report's reading of the logs adds about as much. `up --threads` trades cores for latency; its
default stays 1, so that the plan does not depend on the machine.

## Measuring from outside
`wait4` reports a peak of memory that starts at the parent's own, so `up` reads `VmHWM` instead. CPU time is read from the
nodes' clocks at the run's start and stop: over their whole lives, loading would inflate it and waiting would dilute it.

## How many threads
With one thread for each node, three times the port was never on time on four nodes while most cores stood idle. Now a node that states no `threads` gets one for each 1.6 million events a second that the planner estimates.
That is just above the reference port on four nodes, 1.4 million, which one thread carries. So that keeps its one, three times the port gets three, and the port on one node gets four.

The estimate counts a free-running port like an aligned one, though it costs about twice as much. So each distinct tag of a node's timers counts as six more events, which gives the free-running port two threads on four nodes and one on eight.
The six is chosen to match that ratio, and was not fitted further.

Counting the host's cores was the first plan, and ea2f285 did that. But each host makes the plan for itself at `init --join`, so the cores would have to be stated in the cluster file, which is no better than stating `threads`.
Nor would they change much: work that needs three threads overloads one core either way, and work that needs one only pays for more, since each shard has its own syncs and links.
For that reason a node is also not cut into spare shards for nodes that may be added later. A new node can take whole shards only, and `change` cuts them again.

METIS gives two heavy federates one thread however many there are, since it needs twice as many vertices as parts. A greedy pass after it moves units off any thread that is overloaded.

## Threads for followers
A trace of the calm port on four nodes showed each worker 55 to 65% busy on a loaded host, and a fifth of that was for the two shards that it follows. So a thread that took over a second shard was full, and stayed so.
Worse, a leader that is silent for 20 ms makes its followers replay. That took a fifth of their threads, whose own leaders then fell silent too. In a collapsed run at three times the port, replay was at the top of the profile.

| Option | Verdict |
|---|---|
| Replay on a helper thread, and hand the state over at a takeover | It needs locks round the log and the code, and the shard that is taken over still shares the leader's thread. |
| Half the load on each thread | Twice the shards, so twice the entries and four times the links. |
| The planner gives followers other thread numbers than leaders | Built. No code of the runtime changes, and a takeover runs where the follower was. |

It costs wake-ups, since a follower's frames no longer find their thread awake, and packets, since they share none with the leader's links. So it is done only where a thread could not lead all three shards of which it would have a copy. Small machines, which are short of both, never carry that much.

Side by side on a loaded host, with heirs, the calm port took 5.5 and 5.6 cores with those threads, and 4.7 twice without. Its median lag was 7.5 ms against 8.5 to 8.9, and the yard's 41 ms against 48 to 52.
That price is paid for failovers: on four nodes, with a cut, a delay and a starved node, the first heirs missed 0.7 to 1.1 million decisions, and a later version with these threads under 4,000.
Leaving pinned shards out of the sum was tried, since they never fail over. But their threads were then 92% busy while one node was cut off.
