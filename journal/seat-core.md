# A seat's core

## The problem

A roamer's seat was a general publisher and a general subscription, each with its own link, call, lock and queues. A vehicle's tick cost 75 µs in the client, and 3,000 vehicles in 7 cores allow 23.
A model with one flat struct for each vehicle, on the real tunnel and cipher but with no sessions, watchdog or program, took 12 to 17 µs.

**The target was missed.** A tick now takes about 41 µs on a quiet host. The rest of this page says what was built, and where the time still goes.

## What was built

| Question | Options | Chosen, and why |
|---|---|---|
| Who takes the seat? | The publisher does, and lends its session to the core. Or a small class of its own. | Its own, `HeldSeat`. Lending needs a rule for each hand-back, and one call must carry both the session and the subscription for a tick to be one datagram. The publisher lost its silent seats and relaxed receipts. |
| Whose socket? | The seat's own, read by the program's thread with no lock. Or the tunnel's. | The tunnel's. An own socket needs its own way round blocked UDP and a changed address, and stops acknowledging when the program does not poll. This choice is why the result is not flat. |
| What may a new leader be sent at once? | A resend that the node guards by its term. Or anything, if a sent item never changes its place. | The second. A stale item that was sent keeps its place, and loses only its payload. A random test delivers every frame of every connection at any later time. |
| When are readings held back? | While the line has had no acknowledgement for 200 ms. Or while a reading has had no receipt for that long. | The second. I built the first, to spare a time in each item. But the edge acknowledges what a worker has yet to read, so a shard that was behind was sent seconds of old readings, and none went stale. |
| A command that meets a running fail-safe | Sleep until that returns. Or leave it unread, and have `on_arrival` called again. | The second. With the first, one lapse held up all of a thread's vehicles, and so made more. |
| Fetching ahead | `WorkingSet`, which recorded what each visit touched. Or nothing. Or a walk along the known pointers, one step at a time for a batch of 32. | The walk. It needs no notes in the code that does the work. |
| Reports and pings | Timers of their own. Or with the next readings, every 220 ms. | With the readings, so they cost no datagram on the way up. |

## Figures

Costs are µs of the client's thread for one tick, in calm. The spools' threads add about 5. These are single runs of 375 vehicles, on 16 cores of a host that was also compiling, and equal runs differed by a fifth.

| Build | Vehicles on a thread | µs |
|---|---|---|
| Before | 75 | 65, 51 |
| The core on a line, with no fetching ahead | 125 | 59, 55 |
| With the walk | 125 | 49 |
| With the shared timekeeper and the faster cipher | 94 | 46, 54 |
| The model, in the same hours | 125, 188 | 21, 15 to 18 |

Only builds that ran side by side, as processes of one run, can be compared closely. Two equal ones then differed by 2%.

| Side by side | Share of a core, for 94 vehicles |
|---|---|
| Without the walk, and with it | 0.55, 0.47 |
| Before and after four small steps: a socket that does not block, `send` in place of `sendmmsg`, and fetching the radio's queue and all of the watchdog's timers | 0.48, 0.47. The plain `send` was not kept. |
| Small pages, and glibc's setting for huge ones | 0.50, 0.51. With one arena as well, 0.46. |

On an idle host of 32 cores, 1,500 vehicles took 37 µs and 4.5 in other threads, and 44 and 12.6 during the surge.
On another, the best of three runs of 1,500 vehicles missed one decision, and they took 7.8 cores. They had taken 12 to 14, in runs that were not healthy.
In calm, 100 vehicles exchange about 22,900 datagrams a second. Of those, 940 are the spools', and about 450 answer pings. One vehicle in fifteen has two seats.

## Where a tick's 46 µs go

| Part | The product | The model |
|---|---|---|
| The kernel | 19.5 | 13.5 |
| Prefetching, which waits for page tables and memory | 5.2 | |
| libc: copies, locks and the heap | 3.9 | |
| OpenSSL: handshakes at crossings, and each client's look at its certificates once a second | 1.7 | |
| The packets' cipher | 1.0 | |
| Reading clocks, and scanning alarms | 1.8 | |
| All else, of which no function has over 0.7 | 12.7 | |
| All but the kernel | 26.3 | 7.6 |

So with a hundred vehicles on a thread, the model itself barely meets the target on this host. By a count from the code, a tick still fetches some 300 cache lines from about 25 allocations, in six visits: reading, sealing, sending, receiving, opening and obeying. Two of those are the rehearsed radio's.

## What failed

- **200 vehicles on a thread.** At 45 µs that is 90% of a core. The thread loses its real-time priority, readings leave late, and 60% of decisions were on time. The port has 100.
- **I guessed that fetching ahead would hide nearly all of the misses**, and bring 55 µs to about 25. It brought 49, since a prefetch waits too once enough are under way. Fewer lines are needed, and not earlier ones.
- **A byte queue for each rehearsed radio**, to spare an allocation for each packet. Its memory was always cold, and the heap's had been warm. The radios of a thread now share spare buffers.
- **I took a receipt to come after the answer to the opening.** After a takeover it can come first, and the core then took the answer for a rolled-back disk and gave the seat up. Four faults cost 60 vehicles 2,115 decisions, and none after the fix.
- Readings that went stale after their seat was given up were never counted as dropped, also before this work. The outside check found that.

## What to try next

1. Put the socket, the tick's keys, the line and the core in one struct, in an array for each thread, and keep the tunnel for all else. Then take `LeaderLink` off a command's path.
2. Carry the clock in the tick. That ends 4.5 pings a second, each with a whole `ShardStatus` to decode.
3. Give a process one look at its trusted certificates, and take handshakes off the real-time thread.
4. `NodeTunnel::is_stuck` counts an idle tunnel's quiet as dead air, so a standing tunnel to a busy follower may be replaced after half a second. That was read, and not run.
