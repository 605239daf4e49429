# A federate that had been released was quarantined again at the next failover

Found by a model that tested disks and copies from outside. Closes `disk-released-quarantined-again`.

**How it showed.** A federate hung on two nodes, was mended and released, and ran well. At a later failover it was quarantined for the old hang.

**Cause.** A node bars code that hung or crashed in it until it replays a `Release`. A follower that is not the planned leader does not replay, and its takeover began at a round past that entry.

**Fix.** A copy that has barred a federate keeps replaying, as the planned leader does, until it has seen the release. Keeping each federate's last release in the checkpoint was the other way.
But a bar is dated afresh when its process restarts itself, so it would have outlived a release that came before that.

**Test.** `Remembered.AReleaseLiftsTheBarOfACopyThatTakesOverMuchLater`.

**Cost.** Such a follower runs the shard's other federates too, for as long as the bar lasts.

**Left.** A copy that is cut off at the release, for so long that it skips that entry, keeps its bar. A second `release` lifts it.

## Two ways that stay open

A model that checked a record under faults showed both on real nodes: `released-quarantined-after-cut` is the case above, and in `release-forgotten-at-self-restart` another federate's crash restarts the node before its replay has reached the release. Both come from a bar having no lasting date.

**Design, not built.** Hand the date down with the verdict, and move it on as the replay does. Lift the bar when a replay begins at a later round whose checkpoint has no quarantine for the federate. The risk is a crash that only this node meets: each new round would then lift its bar, and cost another restart. Nothing is lost meanwhile, and a second `release` ends it, so it was left.
