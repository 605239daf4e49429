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

**What is left.** A fail-safe that is code cannot run once its process has been killed or has crashed, since its connections and state are gone. Nor can the child help if it is killed too, as when a container ends.

## What the handler broke

A model that tested the fix found `chained-handler-never-ends-client` and `restored-handler-loses-fail-safe`.

| Case | Fix |
|---|---|
| A later handler passes SIGTERM on in order to die of it. I had ignored that, since other programs pass it on before an orderly end. | The devices are stopped at once, and the program is ended if it still has a watchdog 5 s later. A SIGHUP that is passed on is still ignored. |
| The thread kept alive a process whose main thread had left by `pthread_exit`. | It ends with the last watchdog. |
| Python puts back the default action, since it never saw the handler. | The watchdog sets it again within 0.1 s, under the GIL. |

`Watchdog.ATerminationThatAHandlerPassesOn...` and `test_a_handler_that_has_been_put_back...` failed before. An exception that nothing catches unwinds nothing, and so is a crash.
