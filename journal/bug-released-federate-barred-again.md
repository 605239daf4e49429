# A federate that had been released was quarantined again at the next failover

Found by a model that tested disks and copies from outside. Closes `disk-released-quarantined-again`.

**How it showed.** A federate hung on two nodes, was mended and released, and ran well. At a later failover it was quarantined for the old hang.

**Cause.** A node bars code that hung or crashed in it until it replays a `Release`. A follower that is not the planned leader does not replay, and its takeover began at a round past that entry.

**Fix.** A copy that has barred a federate keeps replaying, as the planned leader does, until it has seen the release. Keeping each federate's last release in the checkpoint was the other way.
But a bar is dated afresh when its process restarts itself, so it would have outlived a release that came before that.

**Test.** `Remembered.AReleaseLiftsTheBarOfACopyThatTakesOverMuchLater`.

**Cost.** Such a follower runs the shard's other federates too, for as long as the bar lasts.

## A release that the node missed

Two ways remained, and a model that checked a record under faults showed both on real nodes. A copy was cut off until the release had been trimmed from the logs. Or another federate's crash restarted the node before its replay had reached the release. Both came from a bar having no lasting date.

| Option | Verdict |
|---|---|
| Lift the bar at any later round whose checkpoint has no quarantine for the federate | A crash that only this node meets is never logged, so each new round would lift the bar and cost another restart. |
| Keep each federate's last release in the checkpoint | It changes the stored format, and the list never shrinks. |
| Lift it at such a round only if the copy has seen the quarantine in the log | Taken. Only a release ends a quarantine. |

The date, and whether the quarantine was seen, are handed down with the verdict when the process restarts itself.

**Tests.** Two of the three `Barred.*` fail without the fix, and the third guards against the first option. Both scripts for real nodes showed the bug before it, and passed after it.

**Left.** A copy that misses both the quarantine and the release cannot tell its crash from one that only it met. It keeps its bar, and a second `release` lifts that.
