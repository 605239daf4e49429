# A restart forgets which actions were stamped

**Found by** the sequential model, at seed 16821 of `Maxwait.PausesAndRestarts`: "f0 is not the same after a replay".

**How it showed.** The two snapshots differ only in `spun`, the count towards the limit on microsteps. It is 40 in the leader and 50 in the replay. State and outputs are equal.

**Cause.** Actions that a tardy handler scheduled count against neither the limit on actions nor a chain of rounds. A `Snapshot` or a `Saved` does not say which those are. A replay takes them all for the federate's own, and a new leader takes all that are due for a handler's. By reading, a federate near either limit can therefore be quarantined at another step after a restart than without one. That was not shown on real nodes.

**Still open.** `tests/known_issues/seeds/restart-forgets-stamped-actions` runs the seed.

**The fix to try.** Give `ScheduledAction` a last field that says who scheduled it, and is unknown in formats 1 to 4. Keep it in `actions_of`, `restore`, `Replay::reach`, `StateLog::add_step` and a change's `carry_actions`. `Dispatch` then guesses only for the unknown ones. The model can also check that a restart leaves each federate's count of its own actions as it was.
