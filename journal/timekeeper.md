# One timekeeper for a process

## The problem

Each watchdog had two threads and a timer of its own: one thread kept the time, and the other called fail-safes. A roamer has a watchdog, so a process that drives 400 vehicles had 800 real-time threads.

- About every second command put its timer off, which is a system call.
- A lapse woke both threads. When commands ran late, the vehicles' other threads went from 4.5 to 15 µs for a tick.
- The next command then slept until the fail-safe had returned, on a thread that 75 vehicles shared. So one lapse made others late.

## Options

| Option | Outcome |
|---|---|
| The thread of commands keeps the time | A program that hangs would not be stopped. Not built. |
| One thread keeps the time, and each watchdog keeps its caller | Built first, in "Keep the time for all of a process's watchdogs on one thread". Calm was cheap. But each lapse still woke a thread whose memory was cold, and in overload the vehicles' other threads took 20 to 30 µs for a tick, with hundreds waiting to run. |
| One pool calls every watchdog's fail-safes | A fail-safe that blocks would hold up an unrelated one for 5 ms, and `on_start` could not set a watchdog's own threads up. Not built. |
| **One thread keeps the time, and the roamers of one `ClientThread` share a crew** | Chosen. Those lapse together, and their program has chosen to share a thread. A roamer whose stop is a `command` keeps its own crew, since that takes long. |

The timekeeper scans an array of due times. A command stores its watchdog's next time there, and wakes the thread only if that is earlier than it means to wake, as after a lapse.
In calm it wakes once in about 30 ms for the whole process. With over 32 alarms it rests for 0.5 ms after any has rung, so a late fleet wakes it 2,000 times a second at most.

Sharing it must not let one watchdog delay another:

- It only tries a watchdog's lock, and looks again in 100 µs. The holder may be a thread that is starved.
- Its own lock is taken only to add or remove a watchdog, and passes priority on.
- It runs none of the user's code, not even `on_start`. It takes the highest priority of any caller, and the processors of all.

`must_wait` tells a roamer that a command would sleep. The roamer then keeps the command, and judges its age at a later turn.

## Figures

**The crew has not been shown to gain anything.** It was tried once where lapses are many and scattered: 450 vehicles in eight processes, with 10 ms of delay between the nodes, on a loaded host.

| | Stops | The vehicles' other threads, in µs for a tick | Their wake-ups a second |
|---|---|---|---|
| A caller for each watchdog | 28,960 | 15.7 | 13,400 |
| A crew for each thread | 36,155 and 31,732 | 19.6 and 19.2 | 15,600 and 14,700 |

About 5 µs of each is the spools'. In a profile of the crew, the timekeeper took 7.8 µs and the callers 3.0, nearly all in switches of threads. Scattered lapses each wake both, whoever shares them.
The timekeeper's rest was then a sleep of its own, which cost a second wake-up and 2.2 µs. It now only puts the timer off, and that was not measured again.
The crew stays because it bounds the wake-ups when a fleet lapses together, which is the case that was not measured. It also spares 99 threads in 100.

## What went wrong

I gave each watchdog's own lock priority inheritance too. Such a lock is handed to its next waiter, so on a loaded host each call cost a switch of threads. A test with 5,000 devices went from 0.3 s to over 25 s, and the lock is an ordinary one again.

One test counted two calls of `on_start` to know that the timers were being looked at. It now has a device lapse at once instead.
