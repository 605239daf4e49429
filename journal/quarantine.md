# Crashes and hangs in users' code

## The problem

Federates are deterministic, so one that crashes the leader crashes the follower that takes over 60 ms later. Two copies of three are then down, and so is every
other shard that has those two. A sink is worse: its message is committed, so each new leader delivers it first thing.

## The options

These were weighed on paper. Only the last was built.

| Design | Why not |
|---|---|
| A process for each federate | The port has two million messages a second on about one core. |
| Die, and leave a marker in the data folder for the next start | Each copy dies once before any marker is read, and it needs someone to restart them. |
| Keep the current call in a mapped file, to catch SIGKILL and the OOM killer too | It blames whichever federate was running when an operator killed the node. |
| Tell the other copies from the signal handler, then die | It races the election, and does nothing for a hang, where the follower is stuck too long before any limit. |
| Jump out of the call and carry on | The call may hold a lock or have damaged the heap. |
| Jump out, commit the quarantine, then restart | Chosen. |

A crash then costs one node an orderly restart, and the other copies never run the step. The price is the 1 to 5 s in which a process with suspect memory still
commits. A wild write that does not crash was always as dangerous, and followers compare what the leader logs.

## What is handed down

The signal handler writes its verdict before it jumps, into a memory file that survives `exec`. A marker in the data folder was the first plan. But it needs a disk
with room, and a rule for when a new module voids it. The memory file lasts exactly as long as the node keeps restarting itself, and a start by hand tries afresh.
A verdict stands until a later `Release` in the log; otherwise a crash in `load` would restart the node for ever.

A restarted copy normally waits for both others, so a restart could halt a shard that has a dead copy. A process that replaces itself knows that its disk is not
old, and joins at once. That is not `--vouch`, which would also overrule two empty disks.

If the jump leaves the allocator locked, the watchdog restarts the process without allocating. The test for that holds the lock of the main thread's arena, so the
worker went on and the main thread hung. A flat 20 s deadline caught it; now 4 s of silence from the main thread does.

`exit` is defined in the program, because a handler given to `atexit` runs after other threads' objects have been destroyed.

## The time limit

A watchdog looks every 50 ms. It charges a call the thread's processor time, and the ticks at which the thread was asleep, never more than one tick at a look. A
stopped or starved process is charged next to nothing. A spinning call is interrupted up to 200 times until it is outside the library that has `malloc`.

A hang stalls the leader's thread and its successor's for the whole limit, and with them every shard on those threads. Five seconds is long for a brake, but a false
verdict stops a federate until a person releases it.

## A slow reaction never committed

A test with one 300 ms reaction and three copies did not finish. The leader was deposed after 45 ms, its successor began the same reaction, and the first woke up in
time to depose that one. Now a leader that comes back from a call longer than the election timeout stays out of elections for three timeouts and a quarter of that
call, up to 3 s. The test ends in 2 s.

## Cost

An empty virtual call in a loop, on a shared and loaded machine:

| `attempt` | ns a call |
|---|---|
| Catching exceptions only | 0.4-0.8 |
| With `sigsetjmp` | 6.0-7.7 |
| With `__builtin_setjmp` (chosen, except under the sanitizers) | 4.9-6.3 |

We had guessed 1 to 2 ns. It is about 1% of a core at two million steps a second. One landing for each poll would leave two stores a call, but every failure would
then throw the shard away and replay it.

## Quotas

We expected a full receiver to stop its sender's timers. It did not: it took one more window of up to 16 MiB, and the sender's log then grew past its own quota.
A sender paused only for a receiver that was absent, since two shards that pause for each other would never wake. [Making the quota hold](quota.md) has the cure.

## Frames larger than the guard

A thread's guard was one page, so a 9.6 MB array ended beyond it. In our test it hit forbidden memory on a worker, by luck of the layout, and wrote unnoticed on a driver's thread and the fail-safes'.
`-fstack-clash-protection` catches any size, but only in code that is built with it. So every thread also gets a guard of 128 MiB, which costs addresses alone. The test leaps 2 GiB into memory that it has mapped, so that it needs no luck.

A caught overflow in a driver or a fail-safe would still have killed the node without a name, so those threads have traps now too.

## Writing over a loaded module

The way out of a quarantine is a new build, and people put it in place with `cp`. That truncates the file which the node has mapped. In a test, the next call into the module crashed.
The manual used to say "use `mv`", which is no fix.

| Option | Verdict |
|---|---|
| Load a copy from a temporary file or a memfd | `$ORIGIN` no longer finds the module's own libraries, and traces name the copy. |
| Write to each page, so that it becomes private | Truncation drops private copies of a file's pages too. |
| Replace the pages with anonymous copies after `dlopen` | A static constructor may have started a thread, whose writes would be lost during the copy. |
| **The same, from the module's first constructor** | The loader keeps the real name, so `$ORIGIN`, `dladdr`, `addr2line` and gdb work as before. |

Only the last was built. The copy is moved into place with `mremap`, which `perf` is not told of, so it goes on naming the file if it saw the load. One that attaches later sees anonymous code.
It costs each node the module's size in memory: 0.2 MB for the port. A Python file is read once, and needed nothing.

With no page mapped, a deleted module's inode was free, and `dlopen` gave the next file with that number the deleted one's code. It showed when the tests of loading ran in one process, in three runs of six. So each file stays open.

The module's own libraries are copied at the same moment. Their constructors have already run, so if one has started a thread, only their code and constants are copied.
