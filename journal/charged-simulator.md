# A simulator that charges

## The problem

Work took no time in the [simulator](simulator.md), so no queue ever built up behind a thread, and the scheduling code barely ran. Every collapse under load had been found in real runs on a noisy machine,
where two runs of one build could be 100% and 0% on time. And a job that runs until its quantum is over would never have ended there.

## What is charged

Nothing was added to the product. A turn is still one event, after which its thread's clock is ahead of the timeline by what the turn cost.

| What | Seen by | Costs |
|---|---|---|
| A call of a federate or sink, live or replayed; each message in or out | A wrapper round the module's types | 140 ns; 55 ns |
| A timed-out input, or a tardy message with a handler | The same | 300 ns |
| An entry appended | A wrapper round the log | 6 µs |
| A KiB written by a federate, saved, logged or read back | Those two | 0.3 µs |
| A frame; a packet; a KiB in packets, at each end | The fake network | 1 µs; 7 µs; 0.9 µs |
| A wake-up; a reading of the monotonic clock | The fake thread | 35 µs; 100 ns |
| A disk job; a KiB of it. A host's jobs queue, and its sync time comes on top | The fake disk | 30 µs; 1 µs |

Charging by the real time that a turn took was not tried: a seed must give the same run everywhere.

The costs were guessed from the port's known figures, and compared with real runs: the worker threads' CPU time over 3 s, logs in memory, one run each on a busy 32-core host.
The simulated port had as many machines, and no yard. Only the wake-up was then changed, from 15 µs.

| Port | Real: cores, wake-ups a second | Simulated, at 15 µs | At 35 µs |
|---|---|---|---|
| Scale 1, 1 node | 0.59, 800 | 0.54 | 0.54, 300 |
| Scale 1, 4 nodes | 1.86, 7,700 | 1.85 | 1.92, 3,800 |
| Scale 0.1, 4 nodes | 0.89, 7,600 | 0.31 | 0.39, 4,100 |
| Scale 0.1, 4 nodes, free-running | 2.9, 51,000 | 1.62 | 2.22, 44,000 |
| Scale 0.5, 8 nodes, free-running | 6.4, 20,000; 78% on time | 4.82 | 5.92, 109,000; 100% on time |

So it is within a tenth where threads are loaded, and too cheap by up to a half where they mostly wake. With every pose late, a real timeout and its tardy message took 1.9 µs,
at a time when the host was 1.7 times slower than in the table. The model has 0.8.

**A simulated sync was too quick.** It runs at the moment when it ends, so it also wrote the entries that came while it lasted. On a charged host those now wait for one more.

**Mishaps were first charged when the observer heard of them**, a whole batch at a time. No quantum can bound that, so threads stalled for up to half a second and leaders were deposed.
Five bursts of six then never recovered, which looked like the real collapse and was partly the model's own. They are now charged in the step, and the ports have twice the machines.

## Loaded ports

A port has 48 machines for each of 3 to 6 nodes. Each federate costs as much as 11 to 50 real ones, so that steps take 10%, 20% or 30% of the threads and a seed takes seconds.
Payloads are only two or four times as large. So a limit in bytes stands for several times as much work as it really does, and what each distinct tag costs is underrated.

Failing seeds of 1 to 12:

| Trouble | cb4b7fc | Its worst | b4d1f6f | Its worst |
|---|---|---|---|---|
| `calm` | 0 | | 0 | |
| `burst` | 1 | 0% on time, for good | 1 | 14% on time, 6 s after the burst |
| `hot-zone` | 4 | Other zones 61% on time, then all 0% | 0 | |
| `late-feeds` | 0 | | 1 | 21% more work |
| `slow-syncs` | 3 | 0% on time from the start | 1 | 22% more work |
| `far` | 4 | 33% on time | 0 | |
| `pause` | 2 | Other zones 79% on time | 1 | 98.4% |
| `kill` | 2 | Other zones 40% on time | 2 | 99.6% |
| `blackout` | 12 | 0% on time 2 s after it; disks five times as full | 0 | |

At 744ff50, after changes to overdue work and the flush time, `hot-zone` failed 3 (other zones 94% on time), `burst` 2 and `slow-syncs` 3. `hot-zone` is therefore not a test yet.
Of 4,000 fresh random seeds there, six failed P3, and two did not stop: 35001411 and 35003781. None of these was traced.

The burst that does not end is seed 6: one-core nodes that are 52% busy in calm. Once everything times out, the timeouts and tardy messages fill the threads, which keeps everything late.

Three checks were corrected after they had first failed. The old runtime's results above are with the corrections.

| Check | It was | Why that was wrong |
|---|---|---|
| The cost of late feeds | All of the threads' time | A timed-out step runs at another moment than the others, which takes a wake-up. But wake-ups cannot overload a thread, as a busy one has none. They are left out. |
| When a surge could have been worked off | By the cost of readings that are on time | Most are tardy, and the model itself makes those dearer. |
| Room after a blackout | Twice the calm's, and the ledger's backlog | No timer may skip within its lease, so that second of ticks is backlog too. With the replay window of 1 s that these ports have, it is not small. |

The free-running collapse of a calm port is not reproduced: no calm seed failed on the old runtime. Its likely causes, the cost of each tag and of the allocator, are not in the model.

## P3 on a charged host

Three seeds of four now draw costs. A third of those have steps 20 or 100 times as dear, and a quarter have one core for all of a host's workers. `busy` overruns then have a true cause.

| Rule tried | Result |
|---|---|
| As before | 29 of 600 seeds failed, mostly in catch-ups that now take time. |
| Add the thread's longest stretch without rest to the tolerance | A catch-up that rests once, for a commit, is cut in two. And any long stretch nearby excused a hold. |
| **The tolerance of 5 ms is for the time within the hold in which the thread rested** | Kept. |

A turn that only reads clocks counts as rest, so a thread that spins earns no excuse. A wait of a millisecond for the core counts as a freeze.
Of 49 seeds, waking 6 ms late failed 25 on free hosts and 22 on charged ones. Spinning for 7 ms in every 100 failed 24 and 22.

It is looser than before in two ways. A hold that work has lengthened may name any cause that applied, since the runtime's own attribution is rough there.
And it does not ask what the thread worked on: only the loaded ports check that a backlog leaves punctual work alone.

Seeds take 143 ms of CPU against 127, side by side over 600.

## What it found

| Where | Bug |
|---|---|
| Seed 7110481 | **A log could name a gap that its timers ignored**, and `verify` then reported P1. A start by a clock far ahead had left a gap that ended later than the next one. Such a gap is now logged as empty. |
| `kill` | With the first scheduler, a takeover's replay came first in each turn and used up its quantum, so the thread's own shard made one step a turn. Ten seeds of 12 missed brakes in zones that the dead node had no part in. The first guesses, the guest's old steps and then the length of a portion of replay, were wrong. |
| `late-feeds` | Once leases lasted through timeouts, a tenth of the lidars being late doubled a free-running port's packets. |
| Seed 32007977 at 2c18608, open | A catch-up that had used up its grant stood idle for 5 ms, until the credit's next review. |
| Seed 10171 at 2f1f1d0, open | While its shard took in 7 s of a link's backlog, a federate waited 20 ms between two overdue microsteps. It was not traced. |
| Seed 34004927 at 2f1f1d0, open | A federate that a bound had held for 12 s stood still for 60 ms in the middle of catching up. It was not traced. |

The last three cost time, are on record as overruns, and give no wrong answer. Of 44,000 fresh seeds, run as the runtime changed, five failed: the two with eight digits here,
and three through faults of the P3 checker, since mended: a handover within a catch-up (twice), and a clock step within a batch.

## Seeds that failed after the rewrite

| Seeds | Cause | Change |
|---|---|---|
| 35003781, 35001411, 36000711 | A stop waited for a snapshot of up to 16 MB of queues, which these seeds write in pieces of 3 or 4 bytes, 16 to a commit. Reply inputs and the credit's tag, the first guesses, had no part in it. | A snapshot takes at most 64 commits at a stop. |
| 35003276 | A deadline that had passed waited for an overdue sender. That counted as live work, so the thread spun and the sender got its least share. | `Engine::next_wake` leaves the thread to overdue work. |
| 36001431 | The credit held overdue steps for 58 ms after a takeover, with 6.7 MB uncommitted. That is meant, and was logged as `recovering`, but the checker allowed no rest. | The checker allows the rest that falls between an entry's writing and a majority's sync, while 6.4 MiB are in that state. It does so only for a `recovering` tag from before the takeover, once that is 250 ms old. Overdue work that was made to resume 10 ms late fails it; 5 ms is within the tolerance. |
| 36006345 | The checker was wrong. It took a failed handover's end from the last clock reading in the next entry, which was older than the handover. | It takes the time of that entry's writing, if that is later. A leader that was made to resume 20 ms late fails it. |

Outside a recovery, a hold by the credit is still logged as `busy`, and the checker would refuse it. No seed has shown one.

The allocation test failed because the simulated disk regrew its undo record sector by sector for each write of over 64 KiB:
12,600 of the extra allocations. The runtime's queue of urgent federates made 1,950, and is now a ring.
