# Fixed costs

## The problem

The free-running port on 8 nodes took 10 to 12 cores against a target of 8, and 6.4 to 7.2 with `--threads 1`. Pinned as well, it was not healthy. A wake-up seemed to cost 80 to 130 µs, where a few were expected.

Figures marked *idle* are three runs of 6 s on an idle 32-core virtual machine, with heirs and with logs on its disk. The rest are single runs or pairs side by side, with logs in memory, on a shared one with a load of 15 to 75.
The same build took 0.4 cores there at one time and 0.9 at another, so compare only within a row. Counts of wake-ups and packets do not vary so.

## The limit

A loop in C with nothing else in it, by the thread's own CPU clock:

| | µs |
|---|---|
| A sleep that a timer ends: `nanosleep`, a timerfd or `epoll_pwait2` | 18-21 |
| A sleep that a packet ends, under `SCHED_FIFO` | 21-31 |
| Sending and reading a datagram of 100 or 20,000 bytes, with nobody to wake | 3.3, 3.8 |
| Encrypting those | 0.2, 3.8 |
| `epoll_wait` with nothing to do; reading the thread's CPU clock; setting a timerfd | 0.13; 0.44; 3.1 |

So the guess of a few µs was wrong: on this kind of machine a sleep costs 20 to 30, whichever call makes it. An empty turn of ours adds about 13, with cold caches, and a send that wakes its receiver 15 to 50.
Making the turn or the event loop leaner could save a tenth of a wake-up. What counts is how many there are, and how many shards cause them. A trace of each turn's frames and timers showed which were needless.

## Fewer shards, and standby threads

A node had twice the shards that its work needed, so that each thread had room to take over another. But each shard makes 500 batches a second, and links grow with the square of their number.
Now the room is a thread that leads nothing. It holds the neighbours' copies, so the heir's replay and a takeover never share a thread with a leader.

| Cores | Before | After |
|---|---|---|
| Free-running, before heirs; workers only | 6.7, with 65,000 packets a second | 4.5, with 40,000 |
| Pinned too, before heirs; workers only | 10.9, with 105,000 | 7.2, with 68,000 |
| Free-running, idle: `--threads 2` against the default | 12.3-13.2 | 8.5-9.3 |
| Four nodes, idle: `--threads 1` against the default | 3.2-3.4, with a p50 of 5.7-6.5 ms | 3.3-3.6, with 4.0-4.6 ms |
| Eight nodes with a pause of 300 ms: a shared thread against a standby | 5.7, with a p50 of 4.7 ms | 6.4, with 3.0 ms |

A standby thread costs a little where the shards stay the same, and was kept for the lag.

The first rule shared a thread whenever the estimated work of two shards fitted. That left out a shard's fixed cost. The pinned port then had threads that were 82 to 91% busy, and was 49 to 98% on time when idle.
With pinned and other federates on separate threads it was 54 to 99.9%, since half of the nodes still had no standby. Both decisions now count a second shard's fixed cost.
After that its busiest thread was 59 to 62% busy, and two runs with logs in memory were healthy on 14.8 and 14.9 cores. That has not been timed on a disk.

## Sleeping until the next flush

A crowded leader was deaf for 0.5 ms at a time, on a grid that beat against the flush time, and then listened: about seven sleeps for each flush. But once its batch is out, nothing that arrives can leave before the next flush.
So a thread that only leads such shards now sleeps until then. Timeouts, alarms and the words that a heir expects still wake it. It does not do so with a backlog, or while a client or a loop waits.

| Wake-ups a second, of 8 nodes, free-running | Before | After |
|---|---|---|
| Leading threads, with those that record releases | 27,700 | 12,400 |
| Bulk threads, whose timers now share their naps | 5,200 | 3,100 |

That took about a tenth off those threads' CPU, and left the lag as it was. A part of it is the thread that records releases for a report. It slept twice for each burst, and is now woken once at the end of a turn.
It cannot rest for longer, since what a kill loses counts as missed.

## One grid for heartbeats

An idle node woke for each heartbeat that it sent, each that it got and each answer. They now all leave on one grid of the host's clock, as do writes that nobody awaits, so an answer shares its packet with another shard's heartbeat.
A heir counts a silence from the leader's last word, so a later answer does not slow it. A new project on three nodes went from 770 turns a second on a node to 440, and from 0.35 cores to 0.28. The port at scale 0.01 did not change.

## Tried, and not kept

| Tried | Result |
|---|---|
| A flush time of 3 ms in place of 2 | 9% less CPU when free-running, and 4% on four nodes. But p99.9 went from 8 to 12 ms and from 9 to 17, and a takeover needs that time. |
| Pinned shards' copies on the standby thread too | The load only moved. |
| Rounding large allocations to a few sizes | malloc went from 8% of the pinned port's workers to 5%, and the total did not show it. |
| Spacing all parcels to a bulk shard by its commits | 3% fewer packets. |
| Huge pages for the heap, on one node | No gain. |

## What is left

- **The heir.** Its thread is 2.5 of the free-running port's 8.5 to 9.3 cores, and 1.0 of 3.3 to 3.6 on four nodes.
- **A stall of all nodes.** On the loaded machine, the free-running port did not recover from a pause of 100 ms on every node in three runs of three, nor in two of three with `--threads 2`. Those that were counted had 16 to 32 takeovers.
  A few calm runs there fell the same way. The cause was not traced.
- **The pinned port** costs 7 µs a message, and about 5 of its cores do not depend on the scale. Its fusions are at the edge, so each batch is synced on three disks. Packets are a third of its workers' time. It does not fit on 16 cores.
- **Scale 0.01, unaligned,** takes 0.9 to 1.0 cores when idle. A shard makes 370 batches a second, and each needs four wake-ups, to which a watched heir adds three exchanges a tick.
  Those 7,000 wake-ups would take 0.15 to 0.2 cores with nothing in them. A cost of 0.35 needs one batch a tick, and so a flush time near 10 ms.
- **A stamped ingress port** wakes its thread at each flush time to announce its silence, even if no reader waits for that. It is a quarter of a new project's wake-ups.
- **A sync** of space that was never written takes ext4 about eight sleeps. Short runs pay that at every sync: 0.45 cores on four nodes.

## One node has no time left to catch up

With one copy the port's thread is planned to be nearly full, and the process takes 0.92-0.98 cores where 0.1.0 takes 0.82-0.92. After a pause of 100 ms, a run of 5 s was 12% on time, against 89% for 0.1.0 and 90% with `--threads 2`. Each is one run.
The profile of a thread that is behind has the same shape as in calm, so nothing in particular is dearer there: the margin is too thin. A second thread takes 1.1-1.2 cores, which is over the target of one. Neither way has been chosen yet.
