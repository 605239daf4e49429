# One timekeeper for a process

## The problem

Each watchdog had two threads and a timer of its own: one thread kept the time, and the other called fail-safes. A roamer has a watchdog, so a process that drives 400 vehicles had 800 real-time threads.

- About every second command put its timer off, which is a system call.
- A lapse woke both threads. When commands ran late, the vehicles' other threads went from 4.5 to 15 µs for a tick.
- The next command then slept until the fail-safe had returned, on a thread that 75 vehicles shared. So one lapse made others late.

## Options

| Option | Outcome |
|---|---|
| One thread keeps the time, and one pool calls every watchdog's fail-safes | It saves the most threads. But a fail-safe that blocks would hold another vehicle's up for 5 ms, and `on_start` could not set a watchdog's own threads up. Not built. |
| The thread of commands keeps the time | A program that hangs would not be stopped. Not built. |
| **One thread keeps the time, and each watchdog keeps its caller** | Chosen. A sleeping thread costs only memory. |

The timekeeper scans an array of due times. A command stores its watchdog's next time there, and wakes the thread only if that is earlier than it means to wake, as after a lapse.
In calm it wakes once in about 30 ms for the whole process.

Sharing it must not let one watchdog delay another:

- It only tries a watchdog's lock, and looks again in 100 µs. The holder may be a thread that is starved.
- Its own lock is taken only to add or remove a watchdog, and passes priority on.
- It runs none of the user's code, not even `on_start`. It takes the highest priority of any caller, and the processors of all.

`must_wait` tells a roamer that a command would sleep. The roamer then keeps the command, and judges its age at a later turn.

One test counted two calls of `on_start` to know that the timers were being looked at. It now has a device lapse at once instead.
