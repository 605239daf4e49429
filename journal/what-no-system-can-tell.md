# Three losses that no system can tell

A loss is listed under "What is not survived" only if the survivors hold the very bytes of a run in which nothing was lost, and in which they must go on. Each argument below gives that twin run. Its premise is a promise that we keep: three copies go on while any one is down, with no operator.

## Two disks return to before their last write

Copies A and B sync entry E and confirm it, while C is down. All lose power, and both disks come back as they were before E.

In the twin run, power fails just before E is written. All three disks hold the same bytes, and nothing was confirmed. No stored mark helps, since the fault takes that back too. The sender knows, but a sender may be gone, and the shard must go on without it.
A write that is [damaged on both](bug-damaged-last-write-passes-for-torn.md), or on one beside a lost disk, is reported. One that is damaged beside a disk that returns has the bytes of a single torn write, which any power cut leaves. Only its node's log tells of that: a system could raise an alarm, but it would do so at every such cut. Its test is `old_disks.two_disks_that_return_to_before_their_last_write_show_nothing`.

## Two snapshots of whole disks

Snapshots of B and C are run elsewhere, give up the place of A there, and are put back. Meanwhile the real three had saved more.

In the twin run there was no trial: A died, B and C gave up its place, and both were restarted. A snapshot of a block device keeps inodes and birth times, so the two disks hold the same bytes in both runs. B and C must go on in the twin, so the argument holds only while A is silent. Our first text forgot that, and the second reader showed the loss with A up, and with files that `cp -a old/. folder` had written over the originals' inodes. Now two copies that both restart give A half a second, and wait if its log is refused.
A may be slower than any wait, and the brakes stand meanwhile. If it is heard later, its log is refused and kept, and `status` is not healthy. The two go on, or one tried backup could halt a sound shard. A disk's serial number would differ for a clone, but not for a volume that is rolled back in place. [Copies in new files](bug-twin-backups-erase-sound-log.md#twins-that-had-given-up-the-third-place) are told apart. Its test is `TwinBackups.ThatAreSnapshotsOfWholeDisksGoOnIfThatCopyIsSilent`.

## A machine is resumed from a snapshot of its memory, with no signal

B is saved, helps A to commit E while C is cut off, and is put back. A dies. B and C elect a leader without E.

In the twin run B was only paused from the moment of the snapshot, so E was never committed. B's memory and disk are the same in both, and so are C's, which heard from neither. Their clocks show the same gap. They must go on in the twin. To treat every pause as a restart would make a pause beside a dead node an outage. Its test is `ResumedMachine.ThatGetsNoSignalLosesWhatADeadLeaderCommitted`.

So only the hypervisor can tell, and we looked at what Linux passes on.

| Signal | Verdict |
|---|---|
| The VM generation id | Linux uses it to reseed its random numbers, and gives programs no way to read it. A line in the kernel's log needs a capability that the node drops, and comes after the machine runs again. |
| VMClock's generation counter | Only newer hypervisors fill it in. |
| VMClock's disruption marker | Taken. The hypervisor changes it in a mapped page before the machine runs, so each worker's turn checks it with one load. A live migration changes it too, which costs one needless restart. |

A snapshot can fall between that check and the end of the turn. What that one turn sends rests only on what was received before the check. We had no host with the device, so the test maps a plain file of the same layout.
