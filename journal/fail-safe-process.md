# A second process stops the devices that a node leaves running

**The problem.** A sink's `fail_safe` ran only inside its node, so the node had to see its own end coming. [Each](bug-node-ends-without-fail-safes.md) [repair](bug-handled-and-blocked-faults.md) [closed](bug-signal-holds-up-fail-safe.md) one more way to die, until the program stood in for thirteen of the C library's signal functions, and the manual still listed ten ways that left a device running.
SIGKILL was the first of them. Others needed a lock that the dying thread held, which no handler can get.

| Option | Verdict |
|---|---|
| More handlers and stand-ins | No code runs after SIGKILL, and several of the repairs had caused regressions. |
| Leave it to the next start | There may be none, and it may refuse its files. |
| A parent that supervises the node | `kill`, SIGSTOP and `prlimit` would reach the wrong process. |
| Run the sinks in a process of their own | Not built. Each command would take one more hop, and that process can die too. |
| A child that opens the devices again once the node has gone | Taken. |

I had rejected the last because a second process has neither the device's handle nor the sink's state. That was a wrong guess: a node that restarts itself already relies on opening its devices again.

## The rule

However a node ends, the last call of each device that it has opened is its `fail_safe`, provided that the child lives.

- The child starts before any device is opened, in a session of its own, with every signal blocked. It runs none of the users' code while the node lives.
- Shared memory counts each device's calls, and holds the count at its last `fail_safe` that returned. One that overlapped a delivery does not count. So an orderly end opens no device again.
- The child waits on a pipe. A pidfd would miss a restart by `execve`, after which a device whose lock was lost needs it too.
- The last calls are made in a grandchild. If that crashes or hangs, each device that it had begun gets a process of its own, so one broken sink costs no other its call.
- Both processes hold a lock on the node's folder, and the next start opens no device without it. Otherwise a late `fail_safe` could follow a fresh command, and no watchdog would know.
- A container ends with its first process. So a node that is process 1 forks, and the parent relays signals and waits for that lock. The systemd unit has `KillMode=control-group` for the same reason.

**Hangs.** A node that is frozen must be killed before its devices are opened again, or it could wake and send "go" after "safe". The first design killed any node whose heartbeat had stopped for a second. That kills nodes whose devices are owed nothing, and starved ones, where a new process would do no better. It also misses a Python `fail_safe` that waits for ever for the GIL while the heartbeat goes on.
So the child looks at each device's own time of lapse. It kills after 1 s if the kernel says that the node is stopped, and otherwise after 10 s. It counts its own looks and not the clock, so a pause of the whole host kills nothing.

**A serial line's hangup.** A service has no terminal, so the first serial line that a driver opens without `O_NOCTTY` becomes that. Unplugging it sent SIGHUP, the node exited with 0, and systemd left it down. A node that began with no terminal now drops the signals that the kernel sends for one. A SIGHUP from `kill` still counts.

## What it gains and costs

| Ten kills of a node with one device, on 32 cores at a load of 74 | From SIGKILL to `fail_safe` |
|---|---|
| C++ | 9 to 16 ms |
| Python | 92 to 140 ms |

The waiting child has 1.3 MB of its own memory. Containment lost 337 lines and gained 78, and the node gained about 660. The crash trap and the program's own `exit` and `pthread_create` stay, since they assign blame.

- `fail_safe` must work straight after `open`.
- A debugger that stops a node with devices gets it killed.
- A sink whose `open` hangs keeps a restarted node from its other devices for up to two of its time limits. They are stopped meanwhile.
- A driver's thread that blocks the signals of faults and then crashes ends the node, where it used to be blamed on the driver.

**Tests.** `tests/devices/ends_test.cpp` sends every signal at a random moment, and checks each device's last call. Without the child, these failed with devices left running: `EverySignal`, both `SuddenEnd`, a crash with the lock held while the node leaves, and a `fail_safe` that meets SIGXFSZ. The container is tested in a PID namespace. systemd itself was not run.

## What no runtime can end

| Case | Why |
|---|---|
| The host dies or freezes, or both processes are killed together | No code is left to run. Another host cannot reach a device that is wired to this one. |
| A container's first process is another program, and exits with the node | The kernel then kills the child. |
| `open` or `fail_safe` cannot succeed in a fresh process | Only they know how to stop the device. The log names it. |
| A client's process dies with its `Watchdog` | Its callback is a closure of that program, which no other process can make again. |
| Process 1 gets SIGTERM while its program loads | The kernel drops a signal for which process 1 has no handler, and none of the program's code has run yet. No device is open at that point. |

## A call that ended was taken for a device that had stopped

A tester who had not written it found two ways to leave a device running, with one cause: the end of any `fail_safe` cleared the device's lapse. A call that threw in a live node was never made again. And a node that froze inside a command that had outlasted the call was never killed, since nothing seemed to be owed.

The end of a call now says when the next must begin: in a second after a throw, at once after a fresh command that overlapped it, and otherwise never. Keeping the lapse whenever the device counted as running was the obvious fix, and is wrong: a stale delivery also makes it count, no further call follows that, and the node would have been killed after 10 s.

## Two more from the same tester

**A container whose first process is a shell or an init.** The design called this a limit, but the last release had stopped its devices after a SIGABRT there, and this one left them running. A node whose parent is process 1 now gets the waiting parent too, unless `up` or systemd supervises it. Giving it to every node would end the remaining case, of an init above a script that does not `exec`. But SIGSTOP cannot be passed on, so the process that a user started could no longer be paused. Going by the session's leader would do the same to every node that is started from a container's shell.

**A Python `fail_safe` that imports an upgraded package.** The rule that refuses a file newer than the node protects states, and a fail-safe has none. It is exempt.
