# `restart` passed a sink that failed, or that had missed a host

Closes `ops-restart-passes-failing-sink` and `ops-restart-passes-unequal-sink-modules`. Found by a model testing the operator's tools from outside.

## A sink that throws at every delivery

**How it showed.** All three nodes got it, and `restart` exited with 0 while nothing was delivered.

**Cause.** `restart` saw only troubles. A failing sink with no budget is one after 10 s, and a whole restart took less.

**Fix.** A leader's status lists its failing sinks. `restart` waits for each that was not failing, or a faulty device, when it began, and stops if that outlasts `--wait`.

| Option | Verdict |
|---|---|
| Make a failing sink a trouble at once | One failed delivery would raise an alert. |
| A longer default `--trial` | Slower for all, and a long planned wait upstream puts the trouble off further. |

## A module of sinks that missed a host

**How it showed.** `restart` exited with 0, and the old sink ran whenever that host led.

**Cause.** A copy's status had only the code of its federates.

**Fix.** It has that of every type in the shard. When federates move to new code still depends on their own modules alone. Copies are also compared at the end of a restart with `--node`, if it took in all of the shard's.
Drivers were suspected too, but a driver is always pinned, so only one host's module counts. `status --json` now shows its code.

**Tests.** Both of `NewSink.*` fail without the fixes.

**Cost.** The status has one more field, within the unreleased protocol 3. A sink that fails more often than once in each `--trial`, but was well at the first look, can stop a restart.

**Left.** A sink that gets no message on the new code before the restart ends is not tried.

## Two later finds

A model that tested these fixes from outside found two more. Both are older than the fixes, and neither loses anything.

`restart-ends-before-sink-is-tried` is closed. `restart --node` exited with 0, and about 5 s later the shard went home to a sink that threw. Only shards with deadlines were awaited at home, and the trial is 1 s.
The others are now awaited too, after the last node and before the trial. Awaiting them in each turn would cost 5 s a node. `NewSink.IsTriedAtItsHomeBeforeTheRestartOfThatNodeEnds` fails without that.
The cost is up to 5 s a restart, and exit code 2 if such a shard is not home within `--wait` and 5 s.

`fixg-rollback-stopped-by-old-failure` is closed. A sink that had failed for under 10 s at the first look was no trouble yet, so once overdue it stopped the restart that brought its cure. [Counting such a sink as a faulty device](bug-restart-excuses-new-harm.md#a-failing-sink-excused-too-much-and-too-little) had mended that meanwhile: the find's script passed 3 of 3 runs, and failed 2 of 2 with that undone.

**A regression that was kept.** A model that tested the wait for hand-backs found `restart-awaits-slow-shard`: a shard goes home only after 5 s with no lapse, and steps of about 450 ms make lapses. So `restart` can wait long, or exit with 2 on a healthy federation. It says what it waits for, and before it exited with 0 for a sink that had never run, which is worse.

## Drives that new code starves

Closes `ops-restart-ends-before-drives-starve`. Found by a model testing the operator's tools from outside.

**How it showed.** A plain `restart` exited with 0 for a guard that commanded no drive.

**Cause.** Federates move at the last node. The trial after it was 1 s, and a sink is overdue only 2 s after its budget.
The wait for shards to go home, above, had since hidden it for the find's budget of 1 s, but not for one of 6 s.

**Fix.** A leader says how long any of its sinks could go without commands before it is overdue and on its fail-safe. The last trial lasts that long and 0.5 s, up to `--wait`.
Counting a missed `command_period` at once was rejected: a healthy sink may miss it regularly within its budget, and would then stop every restart.

**Test.** `NewGuard.OneThatStarves*`, which fails without the fix.

**Cost.** One field within the unreleased protocol 3. A restart takes about 2 s longer where a sink has a `command_period`, more with a long budget or deadline.

**Left.** Other federates that new code merely slows may be overdue only after the trial. A rollback that begins before a starved sink is overdue stops when it becomes so, and must be run again. `early-rollback-stops` shows that, with a budget of 12 s and a trial of 10 s. No fix was tried. That script's fault has since been [mended](applied-code.md#what-restart-passed).
