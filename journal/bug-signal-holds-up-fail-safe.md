# A signal's handler held up the fail-safe that it waited for

**Found by** a model testing the clients from outside. In both cases the node ended after a second, with its valve open.

## A stray signal in a delivery

`signal-parks-delivery-with-lock`: a sink's trace file reached `ulimit -f`, and SIGXFSZ went to the writing thread.

**Cause.** The handler waited for the last duty on that thread, with the sink's mutex held. On a fail-safe's own thread it waited for itself.

**Fix.** The handler wakes a thread that has no other work, which does the duty and raises the signal. The interrupted thread goes on after 100 ms, if the node is still there. From then on the node does not restart. A node without devices ends in the handler, as before.

| Option | Why not |
|---|---|
| Return at once | With quick fail-safes, the usual case, a sink would needlessly go on past its failed write. |
| Block such signals on those threads | Programs that they start would inherit the mask, and a library's thread may hold the lock too. |
| Leave it to the watchdog's thread | That ends before the process does, and has calls to watch meanwhile. |

**Cost.** One more thread. A fail-safe that needs the interrupted thread has 0.9 s. Beside a slow one, the interrupted call sees its error, such as `EFBIG`. The thread no longer gives up the GIL in the handler, so a long call in C keeps it, as it does if the signal lands elsewhere. A core dump begins with the new thread.

**Tests.** `Brakes.ASignalInADelivery*` and `Brakes.AFailSafeDoesNotWaitForItself*` failed before.

## SIGABRT, again and again

`repeated-abort-skips-fail-safes`: each crash signal from outside parked one more thread, until it took the fail-safe's. Only stray signals had the rule that the first alone counts.

**Fix.** Later ones from outside return. They cannot be ignored, since a real fault would then end the process at once. So the first handler unblocks its signal while it waits, and the kernel goes on choosing that thread.

The first stays in its handler, since a crash reporter needs its context. The kernel gives it to the main thread, which runs no sink. One that is aimed at another thread is like a crash there.

**Test.** `Brakes.ASecondAbortFromOutside*` failed before.

## `sigset`

It was heeded, but had no test. The two `Brakes` tests with `Sigset` in their names fail without the program's own. All `Brakes` tests are compiled out under the sanitizers.
