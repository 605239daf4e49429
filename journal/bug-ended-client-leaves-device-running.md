# A client that was ended left its devices running

**Found by** a model testing the clients from outside: `ended-client-leaves-device-running`.

**How it showed.** After `systemctl stop` of a Python controller, its device's last word was GO.

**Cause.** The watchdog's threads died with their process, and SIGTERM runs neither a destructor nor the end of a `with` block.

| Option | Verdict |
|---|---|
| Raise `SystemExit` from a Python handler | It needs the GIL and the main thread, and does nothing for C++. |
| Call `stop_all` in a signal handler | The interrupted thread may hold the GIL, or a lock that the fail-safe needs. |
| The handler wakes a thread, which stops every watchdog and then raises the signal again | Taken, for a SIGTERM, SIGINT or SIGHUP that has its default action when a watchdog is made. |
| A forked child writes the bytes once a pipe closes | Its copy of a descriptor would hold a controller's only session after the program had reconnected. Any other fork would keep the pipe open. |
| A child that shares the table of descriptors, and waits on a robust lock | Taken, for Python's `write`. It also sees an `exec`. |

**Tests.** `EndTest` in `python/tests/watchdog_test.py`, `Watchdog.ASignalThatEnds...` and `Watchdog.AnExceptionThatDestroysIt...`. Four cases failed before, and the others guard the program's own handlers and lines.

| Elsewhere | Result |
|---|---|
| SIGKILL to the process or its group, `os._exit` and `exec` | Fixed for `write`. |
| An exception passes the call of `stop_all` in C++ | The destructor now fires every fail-safe. |
| The port's gateway never called `stop_all` | It does. |
| A roamer | It has the same watchdog. |
| A node | It handles those signals itself, so nothing changes. |

**Cost.** Such a signal ends the program up to 5 s later, if a fail-safe or a command blocks. A process gets one more thread. Each Python watchdog with a `write` gets a thread and a child, which keeps the memory that the program had when it made the watchdog. After a signal the bytes are written twice.

**What is left.** A fail-safe that is code cannot run once its process has been killed or has crashed, since its connections and state are gone; the last section deals with that. Nor can the child help if it is killed too, as when a container ends.

## What the handler broke

A model that tested the fix found `chained-handler-never-ends-client` and `restored-handler-loses-fail-safe`.

| Case | Fix |
|---|---|
| A later handler passes SIGTERM on in order to die of it. I had ignored that, since other programs pass it on before an orderly end. | The devices are stopped at once, and the program is ended if it still has a watchdog 5 s later. A SIGHUP that is passed on is still ignored. |
| The thread kept alive a process whose main thread had left by `pthread_exit`. | It ends with the last watchdog. |
| Python puts back the default action, since it never saw the handler. | The watchdog sets it again within 0.1 s, under the GIL. |

`Watchdog.ATerminationThatAHandlerPassesOn...` and `test_a_handler_that_has_been_put_back...` failed before. An exception that nothing catches unwinds nothing, and so is a crash.

## A fail-safe that is code

After a SIGKILL, a controller with only `on_lapse`, or any C++ one, left GO as its device's last word. Nothing warned the author, and C++ had no other kind of fail-safe.

**Fix.** The child is now part of the client library. C++, Python and the roamer share `DeviceStops`, which has the `write` and a new `command`. A device with neither is refused, unless the program states that it has a watchdog of its own.

| Option | Verdict |
|---|---|
| Call the function in the child | Its memory is from the watchdog's birth, its locks may be held by threads that it lacks, and its connections may have been replaced since. It would work in a trial and fail in the field. |
| Start the program again with a flag, as a node does | A node owns its `main`. A library does not. |
| Warn, and go on | The device would still run on. A child that cannot be started was such a warning too, and is now an error. |
| Run the command only when the program cannot act | A wrong path or argument would first show at the one moment that counts. It runs at every lapse, so it is as well tried as the rest, and may be a device's only fail-safe. |
| Try a failing command for ever after the end | Each crash of a program with a broken command would leave a process for good. A write has no such limit, since it ends with its line. |
| One class for nodes, roamers and users | A node has its own process, and a roamer has six timers for one vehicle. They use `Lookout`, which is the old class, and `Watchdog` adds the stops to it. |

Moving the code showed three narrower cases.

- Destroying a C++ watchdog fired nothing unless an exception did it, so a plain `return` left the device running. It always fires now.
- Python ignores SIGPIPE and C++ does not, so a write to a device that had hung up would have ended the program.
- The child shares the program's descriptors, so it would have held the very port or lock that a command needs. It closes them first.

A model that tested this from outside found two more, in the command.

| Case | Fix |
|---|---|
| I had left it the program's stderr, so that its errors would be seen. When `client 2>&1 \| tee log` was killed, a command that printed a line died of SIGPIPE at every try. | It gets /dev/null. The watchdog's own complaint is left out if stderr is not ready for it. |
| A run that hung, as after one lost packet, was awaited for good. | Another starts beside it after 1 s, then after 2, 4 and 8. Killing it at a limit would never let a slow, sound command finish. |

**Cost.** Programs whose fail-safe is code must say one more thing. The port's vehicles and gateway state `has_own_watchdog`, since their simulated brakes end with their process, and so they start no child. A command keeps its device's commands stale for as long as it runs.

**Tests.** `Survival` in src/clients/client, `Roaming.AVehicleWhoseProgramIsKilled...`, and `test_a_controller_that_stops_its_device_by_code...` in Python.
