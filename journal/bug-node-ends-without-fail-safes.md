# A library's thread or a closed terminal ended a node with no fail-safe

**Found by** a model testing the connectors from outside (`helper-thread-crash-skips-fail-safes`, `hangup-skips-fail-safes`). Every drive of the node kept its last "go".

**Cause.** Only the ends that the node chose for itself did its last duty. A crash or `exit` on a thread with no trap, SIGHUP and SIGQUIT did not, and the nodes of `up` got SIGKILL when it died.

**Fix.**

| End | Now |
|---|---|
| A thread that descends from a driver fails | It is left asleep, the driver is named and its crash counted, and the node restarts in good order. |
| Any other thread fails, or SIGQUIT comes | The thread lets go of the GIL, the fail-safes get a second, and the process ends as before. |
| SIGHUP | As SIGTERM, unless it was ignored at the start. |
| `up` dies, or fails with an error | A node with devices gets SIGCONT, finds its pipe closed at its next tick, and exits. Other nodes still get SIGKILL when `up` dies. |

The program has its own `pthread_create`, as it has its own `exit`. That tells a thread's descent, and gives it the signal stack without which an overflow cannot be caught.

| Option | Why not |
|---|---|
| Quarantine the sink or federate that started the thread | A library's pool serves many, and belongs to whichever called first. For a driver a wrong guess costs only a pause. |
| Restart after any thread's crash | With nobody to hold back, it could do so without end. |
| Restart from the signal handler | No shard is handed over, and the next process must doubt its logs. |
| Let `up` take SIGHUP for Ctrl-C | It could no longer print, and SIGKILL would need the other way too. |

**Cost.** A restart waits 2 s for a driver that joins its lost thread. Each thread has 256 KiB more of address space.

**Not covered.** A stack overflow on the main thread, and other fatal signals, such as SIGUSR1: modules may have uses for those. They [came later](bug-handled-and-blocked-faults.md), with handled faults and blocked signals.

**Tests.** `LostThread`, `LostThreadOfASink`, `Signalled` and `UpSignalled` in `tests/devices`, which all failed before. `SignalsThatWereIgnoredAtTheStartStaySo` guards `nohup`. `FailedUp.WaitsForItsNodesToStopTheirDevices` makes `up` fail at a wipe, and fails if it kills its nodes at once.
