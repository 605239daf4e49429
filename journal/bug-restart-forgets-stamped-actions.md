# A restart forgets which actions were stamped

**Found by** the sequential model, at seed 16821 of `Maxwait.PausesAndRestarts`: "f0 is not the same after a replay".

**How it showed.** The two snapshots differ only in `spun`, the count towards the limit on microsteps. It is 40 in the leader and 50 in the replay. State and outputs are equal.

**Cause.** Actions that a tardy handler scheduled count against neither the limit on actions nor a chain of rounds. A `Snapshot` or a `Saved` does not say which those are. A replay takes them all for the federate's own, and a new leader takes all that are due for a handler's. By reading, a federate near either limit can therefore be quarantined at another step after a restart than without one. That was not shown on real nodes.

**Fix.** `ScheduledAction` has a last field in format 5 that says who scheduled it. Snapshots, logged states and changes keep it. A new leader guesses only for those that an earlier format saved.

**Tests.** `Maxwait.ARestartRemembersWhichActionsATardyHandlerScheduled` runs the seed. The model also checks at every restart that each federate's count of its own actions is as it was.

**Cost.** Each saved action takes one more byte.
