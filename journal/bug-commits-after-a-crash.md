# A node went on committing after a module had crashed

Closes `commits-after-a-crash`. Found by a model testing from outside.

**How it showed.** A federate wrote into its neighbour's state, and aborted. For a second the node committed the neighbour's wrong counts, and a snapshot could make them last.

**Cause.** The node waited 1, 3 or 5 s before it restarted, so that a shard's copies would take turns, and worked on meanwhile.

## Fix

The signal handler marks the process's memory as suspect. From then on a step or a tardy handler that ends has no effect, on any thread, and no snapshot is taken.
Each leader proposes what it had done before, with the quarantine, and the node hands over and restarts at once. The damaged states are made again from the log.

| Option | Verdict |
|---|---|
| Replace the process from the signal handler | The quarantine is never committed, so each copy crashes in turn. |
| Run nothing more at all | A bank of 1,000 with one bug would cost 1,000 restarts. So the steps that are due still run, and only their crashes count. |
| Keep the turns, and only follow meanwhile | Pinned guards would stand for up to 5 s. Copies that have all failed cannot lead anyway. |
| Spare hangs | A call that is left in the middle is as suspect as one that crashed. |

**Test.** `StrayWrite` in tests/containment, with one copy and three. It fails without the mark, and without the last run of the steps that are due. It has no tardy handler.

**Cost.** One relaxed load for each step. If a call hangs on several copies, their nodes now restart together. Failures that used to share one restart, within a second, may cost one each.

**Left.** What another thread commits between the stray write and the crash, and damage that leads to no crash, cannot be known within one process. Sinks still get committed messages until the handover.

A model testing the fix found that the cost grows with a bank whose members meet one bug 20 ms apart: 40 of them put a healthy sink 15 s behind, against 0.5 s before (`staggered-crashes-restart-each`).
The fix stays, since a wrong commit is worse than a wait. That has [a fix of its own](bug-staggered-crashes.md).
