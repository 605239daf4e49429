# A leader whose disk had stalled counted as a current copy

**Found by** a model checking a record of clients' requests under faults: `record-stalled-leader-counts-as-current`. `status` called every node safe to restart, and restarting a follower stopped the shard.

**Cause.** The leader measured its followers' lag, and always counted itself. The followers commit without its disk, so nothing else showed until 16 MiB were unsynced.

**Fix.** Its own disk is judged by the same rule, four election timeouts. It is then listed as behind, and the followers are not safe to restart. Whether it can hand over now goes by its followers alone.

It does not hand over by itself any sooner. That would cost a pause of the brakes at each slow sync, while the followers are committing on time.

The first version began its count afresh after each sync, so a disk that took 3 s for each was current at most looks (`fixc-slow-leader-disk-still-current`). It is now credited only with the time at which its goal was set. `Restarts.NorIsOneWhoseEverySyncIsSlow` failed before that.

**Cost.** A leader's lag of over 180 ms makes `status` unhealthy for that moment, as a follower's does.

**Test.** `Restarts.ALeaderWhoseDiskStandsStillIsNoCurrentCopy` failed without the fix. The find's script passes.
