# A freeze during a wait for the decider was recorded as a recovery

**Found by** the simulator: seed 713948 at 30afc5e, with `nothing explains "recovering"`.

**How it showed.** A restarted shard held its timers until it heard from the shard that decides stops. Then the clock stepped by 6 s. The overruns of tags from after the restart had the cause `recovering`, and not `frozen`.

**Cause.** A long freeze raises the doubt again, which calls `Engine::hold_timers` again. That took any call during a hold for the hold's end. So it noted a recovery, and gave every waiting input a whole maxwait from then.

**Fix.** A hold ends only if some federate is let go.

| Option | Verdict |
|---|---|
| Log the doubt again, so that the check accepts the cause | The cause would still be wrong. |
| End a hold only if a federate with an overdue tick is let go | It also changes where the backlog is taken up when a hold narrows, which nothing showed to be wrong. |

**Test.** `Overrun.AFreezeThatRenewsAHoldOnTimersIsNotTheEndOfThatHold`, which fails without the fix.

**Cost.** After such a freeze, inputs have the grace of any other freeze, which can be shorter than a maxwait.

## The opposite mistake

Seed 728610 at 5064777 had `nothing explains "busy"`. The decider's answer brought a gap, which dropped the held ticks just before the hold ended. So the end found nothing held, and noted no recovery.
`Engine::resume` now notes it first. The test is `Overrun.AHoldOnTimersEndsAsARecoveryThoughAGapDropsItsTicks`, which fails without that.
