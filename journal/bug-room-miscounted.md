# Room was miscounted, so disks filled or a log stayed at its quota

**Found by** models testing disks and load from outside. Closes `disk-thinned-once`, `record-read-backlog-keeps-quota-full`, `disk-open-segment-holds-quota`, `disk-quota-ignores-followers`,
`disk-follower-full-for-good`, `disk-full-btrfs`, `disk-shelf-ignores-quota` and `disk-replay-outruns-shelf`.

The quota took the leader's log for what is owed, and for all that takes room. It is neither.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One reader had caught up, another was owed one message, and the log stayed full. | A segment was thinned once. | The trimmer compares each round's needs with the last, and the segments that a reader has passed are thinned again. | `Quota.WhatOneReaderHasPassed...`, `SimulatedLog.ThinningAgain...` |
| Ingress was refused after a burst, with nobody behind. | A segment that was begun in the burst was larger than the quota, and only closed ones go. | It ends once its unwanted part is an eighth of the log. | `SimulatedLog.ASegmentBegunInABurst...` |
| A backlog filled both followers' smaller disks. | Only the leader's free space counted. | Acknowledgements carry it. The limit goes by the lesser of the leader and the best follower. | `Quota.ABacklogLeavesRoomOnTheFollowersDisks` |
| A copy whose log had filled its disk never came back. | A skip, which drops the log, waited for room. | It no longer does on a full disk. | `Quota.OneSmallDisk...` |
| A full btrfs disk halted a copy. | Overwriting the state file needs space there. | The save is tried again, and nothing that rests on it is reported or written meanwhile. | `SimulatedLog.WhereAFullDiskCannotOverwrite...` |
| 1.4 MB for 200 waiting readers filled 300 MiB. This closes `stress-backlog-copied-per-reader`. | The shelf was outside the quota, and each round copied up to 256 KiB for each reader. | The shelf counts. A round's share of short backlogs is an eighth of the quota. | `Quota.TheShelfCounts` |
| A restart brought 40% of a backlog into memory. | Replay outran the shelf's writer. | It waits while 16 MiB are queued. A failed write does not count, or a full disk would have no leader. | `Resources.AReplayWaitsForTheShelf` |

Each test fails with its fix taken out. Retired files, which no quota counts, are also no longer kept on a disk with under 512 MiB free.

## What was not done

| Option | Verdict |
|---|---|
| Replace a thin file under the same name | A reader with the old offsets would report damage, and a repair would write to the wrong place. So each thinning has its own name and seed. |
| Close the open segment at each round under pressure | A shard that is full for a day would have 86,400 files. |
| Give a backlog half of a disk instead of eight ninths | A receiver that is away for 3 s would then cut a long replay window on a half-empty disk. The shelf is the room for a drain instead: it counts, and it shrinks as the drain writes. |
| Go by the smallest of the three disks | One bad disk would stop the brakes. |
| Try a failed shelf write again | It would take the room that a commit is waiting for. |

## The replay window

`quota-cuts-window` publishes 20 MB under a quota of 8 MiB with a window of `forever`, and wants all of it accepted and readable. One of the three has to go, so no fix can pass it, and the manual states it as a limit.
Refusing ingress instead would stop a shard with `forever` for good, and cap any other at one quota for each window, for the sake of readers that may not exist.

But the cut was far larger than it had to be. At three quarters of the limit everything before the last round went, so a plain subscriber that was two seconds behind lost its place, even if the window was a thousandth of the log.
Now the oldest goes first: the newest half of the limit stays, or an eighth beside a backlog. Only a disk that is really full cuts it all. `Quota.OnlyTheOldestOfTheReplayWindowGivesWay` shows it.
The first version kept the segment in which that part began. After a burst one segment is larger than a small quota, so `open-segment-holds-quota` still failed. Only whole segments are kept now.

## Cost

One field in format 3, and 8 bytes in each acknowledgement. A backlog at a waiting federate reaches the quota in half the time, and sooner with many readers.
After a restart with a backlog, its thin segments are read once more. A node on a full btrfs disk still cannot start.
