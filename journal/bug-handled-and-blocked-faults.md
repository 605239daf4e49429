# A handled fault ended the node, and a blocked one skipped its fail-safes

**Found by** a model that was set to break [the earlier fix](bug-node-ends-without-fail-safes.md). The [fail-safe process](fail-safe-process.md) has since replaced the stand-ins for the C library's signal functions that this entry describes.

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

**Cost.** That includes a handler that swaps another crash signal's handler for a moment and would have mended the fault.

**Test.** `Reporter` with `aborts`. Both of its cases fail with the fix taken out.

## A fault whose signal is blocked

`fixa-masked-thread-crash-skips-fail-safes`: the kernel ends the process at once for such a fault, and libraries' threads often block every signal.

**Fix.** The program's own `pthread_sigmask` and `sigprocmask` leave the signals of faults out, and each new thread unblocks them. Threads are followed from before the modules load, so those that start then have a signal stack too.

**Tests.** `LostThread` and `LostThreadOfARuntime` with `masks`, and the latter with `overflows`. Each fails with its fix taken out.

## A timer's callback

`timer-callback-crash-skips-fail-safes`: glibc starts a `SIGEV_THREAD` timer's threads, and blocks their signals, by inner calls.

**Fix.** The program's own `timer_create` wraps the callback, and the wrapper gives its thread a signal stack and unblocks the faults. A callback may run after `timer_delete`, so there is one wrapper for each function, and none for each timer. That needs no lock. Such a thread belongs to no driver, so its crash ends the node.

**Cost.** Each call allocates a signal stack. There are 256 wrappers. A library that was built for `timer_create` as it was before glibc 2.3.3 gets the present one.

**Tests.** `Timers/LostThreadOfARuntime` and `AHandledFaultInATimerIsNoCrash` failed before.

## A reporter that ends with SIGKILL, and other ends

The first was a regression of the offer to the module's handler. The others were leads from reading.

| End | Fix | Test, which failed before |
|---|---|---|
| The module sends the node SIGKILL, or a crash signal that has no handler | The program has its own `kill` and `raise`. They act only if the process is sure to end, so a fault that is survived never meets them. | `kills`, `raises_kill`, `reports_late` |
| A reporter resets a signal by `sigset`, or by `signal` in strict C | Each such function is heeded like `signal`. | `aborts_in_strict_c` |
| A reporter's child of `vfork` resets a signal | It had marked the shared offer as refused, so the parent thought its duty done. Only the node does that now. | `vforks` |
| A handler that blocks every signal faults | `sigaction` leaves the faults out of its mask, unless it handles a crash signal. | `strays_in_handler` |
| The main thread's stack overflows | It has a signal stack. | `overflows_main` |
| SIGUSR1, SIGALRM, a real-time signal and their like | As SIGQUIT, if nobody has taken the signal. A module is shown the default in place of that handler, so it neither avoids the signal nor passes it on. `ASignalThatTheNodeHasNoUseForLooksFree` guards that. Setting the default puts the handler back, or a library that saves and restores SIGQUIT would lose it. | `Signalled`, `borrows_signal` |

The kernel spares process 1 those signals, so a node that is a container's first process leaves them alone: it would live on with its devices stopped.

A wrong guess was that a reporter which faults itself dies with the signal blocked. The trap has put the mask back by then, and `Reporter` with `strays` keeps it so.

These ends were left over.

| End | Why it stayed |
|---|---|
| SIGKILL from outside, and bare system calls | No code of the node runs. |
| A handler that is set after the module has loaded | Putting the trap before it would quarantine a JVM that is started in `open`, since every fault in a call is a crash. |
| SIGKILL by `pthread_kill` | Its two versions answer differently for a thread that has ended, and one stand-in would serve both. |
| An overflow in a callback of `aio_read` or `mq_notify` | Not tried. The first would mean editing the caller's own request. |
| SIGTERM set back to the default | Not tried. |

I wrongly held that no fix could close the first row, since a second process has neither the device's handle nor the sink's state.

`sighold` and `thrd_create` got around the program's own `sigprocmask` and `pthread_create` by inner calls. It now has its own of both, so a driver also answers for its C11 threads. Both cases of `OtherCalls/LostThreadOfARuntime` failed before.

## A signal stack that was freed too early

A lead from reading: a fail-safe thread's `thread_local` trap outlived the thread's own signal stack, and put it back after it was freed.

**Fix.** A thread's stack and lineage belong to `pthread` keys, which go after its `thread_local` objects. Making them `thread_local` would take the loader's lock, and hang a library that waits for a new thread as it loads.

**Test.** `Offspring.AThreadsSignalStackOutlastsItsOwnObjects` failed before.

## Repeated signals, interval timers and process 1

Found by a model that was set to break the fixes above. None was a regression. Their tests are compiled out under the sanitizers.

| Find | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `fixc-repeated-signal-skips-fail-safes` | Each stray signal parked one more thread, until it took the one that ran the fail-safe. | Only the first waits, and that signal is ignored meanwhile. Later ones return. | `FurtherSignalsDoNotHoldUpTheFailSafes` |
| `fixc-restart-dies-of-interval-timer` | Interval timers outlast `execve`, and handlers do not. | A restart disarms them and drops their pending signals. | `crashes_with_a_timer` |
| `fixc-first-process-outlives-abort` | The kernel spares process 1 the signal that it raises after its last duty. | It exits with 128 plus the signal's number. | `TheFirstProcessOfAContainerEndsOnceItHasStoppedItsDevices` |

Blocking stray signals on the fail-safes' threads was not chosen, since programs that a fail-safe starts would inherit the mask.

**Cost.** A node that is process 1 leaves no core dump at a fault. A program that is started while the node ends, or a restart that overtakes that end, inherits the one ignored signal.

A first stray signal that lands on a fail-safe's own thread [still makes it wait for itself](bug-signal-holds-up-fail-safe.md).

**A lead, from reading.** A module's thread that arms a timer again just before `execve` still ends the next process.
