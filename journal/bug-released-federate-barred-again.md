# A federate that had been released was quarantined again at the next failover

Found by a model that tested disks and copies from outside. Closes `disk-released-quarantined-again`.

**How it showed.** A federate hung on two nodes, was mended and released, and ran well. At a later failover it was quarantined for the old hang.

**Cause.** A node bars code that hung or crashed in it until it replays a `Release`. A follower that is not the planned leader does not replay, and its takeover began at a round past that entry.

**Fix.** A copy that has barred a federate keeps replaying, as the planned leader does, until it has seen the release. Keeping each federate's last release in the checkpoint was the other way.
But a bar is dated afresh when its process restarts itself, so it would have outlived a release that came before that.

**Test.** `Remembered.AReleaseLiftsTheBarOfACopyThatTakesOverMuchLater`.

**Cost.** Such a follower runs the shard's other federates too, for as long as the bar lasts.

**Left.** A copy that is cut off at the release, for so long that it skips that entry, keeps its bar. A second `release` lifts it.
