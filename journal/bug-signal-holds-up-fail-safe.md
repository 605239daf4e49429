# A signal's handler held up the fail-safe that it waited for

**Found by** a model testing the clients from outside. In both cases the node ended after a second, with its valve open.

## A stray signal in a delivery

`signal-parks-delivery-with-lock`: a sink's trace file reached `ulimit -f`, and SIGXFSZ went to the writing thread.

**Cause.** The handler waited for the last duty on that thread, with the sink's mutex held. On a fail-safe's own thread it waited for itself.

**A failed attempt.** The handler woke a spare thread, which did the duty and raised the signal. The interrupted thread went on after 100 ms, and so let go of its lock. A model testing the fixes from outside found three regressions:

| It showed as | Because |
|---|---|
| A ledger lost 440 of 500 saved bills. | Beside a slow fail-safe, its sink went on past writes that failed with `EFBIG`, and its place was saved past them. |
| A valve went `go`, `safe`, `go`. | The interrupted command went on after the fail-safe. |
| SIGXCPU in a long call in C left a valve open. | The thread no longer gave up the GIL in the handler. |

I had guessed that going on was harmless, since no memory is damaged. These were worse than the bug, so the attempt was undone: the thread stays in its handler, and gives up the GIL. `Brakes.ADeliveryDoesNotGoOn*` fails with the attempt.

| Other option | Why not |
|---|---|
| Block such signals on those threads | Programs that they start would inherit the mask, and a library's thread may hold the lock too. |
| Go on, but count no delivery as done, and call the fail-safes again | Not tried. The command could still start the device just before the end. |

The [fail-safe process](fail-safe-process.md) ended this bug, and replaced all the handlers of this entry.

## SIGABRT, again and again

`repeated-abort-skips-fail-safes`: each crash signal from outside parked one more thread, until it took the fail-safe's. Only stray signals had the rule that the first alone counts.

**Fix.** Later ones from outside return. They cannot be ignored, since a real fault would then end the process at once. So the first handler unblocks its signal while it waits, and the kernel goes on choosing that thread.

The first stays in its handler, since a crash reporter needs its context. The kernel gives it to the main thread, which runs no sink. One that is aimed at another thread is like a crash there.

**Test.** `Brakes.ASecondAbortFromOutside*` failed before.

## `sigset`

It was heeded, but had no test. The two `Brakes` tests with `Sigset` in their names fail without the program's own. All `Brakes` tests are compiled out under the sanitizers.

Undoing the attempt closed the finds `ignored-sigxfsz-loses-deliveries`, `python-signal-keeps-gil-from-fail-safe` and `interrupted-command-undoes-fail-safe`.
