# A handled fault ended the node, and a blocked one skipped its fail-safes

**Found by** a model that was set to break [the earlier fix](bug-node-ends-without-fail-safes.md).

## A fault that a library handles

`fixa-handled-fault-kills-node`, a regression: a null check in a JVM ended the node, since the earlier handler was called only after the last duty.

**Fix.** Outside the node's own calls, a fault goes first to a handler that was set while the modules loaded. A crash reporter may end the process without returning, but it first has to replace itself. So the program has its own `sigaction` and `signal`, which count that as the crash. `abort` and `exit` were already caught.

| Option | Why not |
|---|---|
| Give the signal back to that handler for good | Containment is lost after the first fault. |
| Look only at what the handler has left when it returns | One that resets the signal and calls `kill` never returns. |
| Ask any earlier handler first | A sanitizer's ends the process by a bare system call. |
| Ask it first in the node's calls too | A reporter of that kind would turn each quarantine into the death of every copy. |

**Cost.** A module's handler that ends the process by a bare system call skips the fail-safes. One that returns without mending anything leaves its thread spinning, as it would in any program.

**Tests.** `HandledFault` failed before. `LostThreadOfARuntime` with `strays` guards against the second option.

## A reporter that resets SIGABRT

`fixh-crash-reporter-skips-fail-safes`, a regression of the fix above, found by a model that was set to break it. A reporter that ended with `signal(SIGABRT, SIG_DFL); abort();` killed the node without its fail-safes, since only a new handler for the fault's own signal was heeded.

**Fix.** A new handler for any crash signal counts as the crash.

**Cost.** That includes a handler that swaps another crash signal's handler for a moment and would have mended the fault. A reporter that ends with SIGKILL, and replaces no handler first, still skips the fail-safes.

**Test.** `AbortingReporter` failed before.

## A fault whose signal is blocked

`fixa-masked-thread-crash-skips-fail-safes`: the kernel ends the process at once for such a fault, and libraries' threads often block every signal.

**Fix.** The program's own `pthread_sigmask` and `sigprocmask` leave the signals of faults out, and each new thread unblocks them. Threads are followed from before the modules load, so those that start then have a signal stack too.

**Tests.** `LostThread` and `LostThreadOfARuntime` with `masks`, and the latter with `overflows`.

**Open.** glibc starts a `SIGEV_THREAD` timer's threads and blocks their signals by inner calls: `timer-callback-crash-skips-fail-safes`. Not tried, for lack of time: a `timer_create` of the program's own that wraps the callback. A callback may run after `timer_delete`, so keep one wrapper for each function, and none for each timer. The symbol has several versions.

## A signal stack that was freed too early

A lead from reading: a fail-safe thread's `thread_local` trap outlived the thread's own signal stack, and put it back after it was freed.

**Fix.** A thread's stack and lineage belong to `pthread` keys, which go after its `thread_local` objects. Making them `thread_local` would take the loader's lock, and hang a library that waits for a new thread as it loads.

**Test.** `Offspring.AThreadsSignalStackOutlastsItsOwnObjects` failed before.
