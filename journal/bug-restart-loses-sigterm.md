# A node that was restarting lost SIGTERM

**Found by** a model testing the clients from outside (`first-process-loses-sigterm`). A container's first process ran on, and so did its valve.

**Cause.** Across `execve` the signal had its default action, and the kernel drops such a signal for process 1. Reading showed a second gap, for any process: once the event loop had ended, the handler still took the signal, and nobody read it. That lasted as long as the last fail-safes and a stuck driver.

**Fix.** The handler is now the node's own, stays until `execve`, and sets a flag. A restart blocks SIGINT, SIGTERM and SIGHUP, and leaves a SIGTERM pending if the flag is set. The next process unblocks them once it has the handler, before it loads any module.

| Option | Why not |
|---|---|
| Only block them | That leaves the second gap, and other threads take the signal until `execve`. |
| Turn the event loop once more | The gap moves, and a restart from a crash has no loop. |

**Cost.** A signal that comes late in a restart is heeded once the node has started, so its sinks are opened and stopped once more.

**Tests.** `Brakes.ANodeThatIsToldToLeaveLate*` and `Brakes.TheFirstProcessOfAContainerHeeds*` failed before.

**Two regressions,** found by a model testing the fixes from outside.

- At first a restart exited with 0 if the flag was set, on the guess that the devices had been stopped. But after a crash with the device's lock held, only the next process can stop it. `Brakes.*WhoseLockWasLost` failed before.
- A start that threw left the handler in place, so SIGTERM could not end a node that hung in a module's destructor. The default action is now put back then too. `Brakes.ANodeThatHasFailedToStart*` failed before.

**A limit.** At a first start nobody has blocked the signal, so process 1 loses one that comes before it has a handler. No program can set one before it is loaded.

The first fix's regressions, now closed, were the finds `late-sigterm-hides-stuck-fail-safe` and `failed-start-ignores-sigterm`.

**A further case** was found by a model testing the repair from outside, and older than it. After a crash with the device's lock held, only the next process can stop the device. A SIGTERM that the event loop still reads forbids that restart. The [fail-safe process](fail-safe-process.md) ended it.
