# Failovers at the disk's limit filled every disk

**Found by** a model testing full disks from outside, as `failovers-fill-disk-for-good`. What it left is fixed by [a logged hold](allowances.md#the-two-failover-bugs).

**How it showed.** A federate with a timer and an input wrote 10 MB/s for an absent subscriber, until it was held at the limit of three disks of 160 MiB. Each restart of its leader then took about 11 MiB more.
After three to five, every disk was full, and the shard committed nothing even after the reader's return. It showed both with and without [holding back only what fills a disk](bug-backlog-stops-brakes.md).

## Causes and fixes

A new leader lacked three things that had held the old one.

| It did not know | Now |
|---|---|
| What each reader had left untaken. It ran overdue ticks until it had measured that again. | If it is out of disk, it first counts that in the newest 64 MiB of its log, in spare time. |
| That the log holds a backlog, if its process was new. That took two rounds of snapshots to see. | A round names the one before it, by the header of its checkpoint's entry, so the first round tells. |
| How much room its followers have, which comes with their first acknowledgement. | **This remains.** A leader whose own disk has room still runs on after each takeover. The known issue now shows that case. |

Nothing new is stored or sent.

| Tried or weighed | Verdict |
|---|---|
| Presume that any reader that is behind has left too much | A nightly job that is owed one number would keep a backlog from draining. For the same reason, entries' headers are not charged in looking back. |
| Let a leader with a large backlog that is far behind pause until its first commit | Built. Overruns were then put down to `capped` in shards that had room, and seeds 3600196, 3600204 and 7600080 failed. |
| Wait without moving the fence, for that commit or for at most 20 ms | Both were built, and kept the followers' disks from filling. But seeds 1000591 and 5000968 then held tags too long. |
| Send the free space with each vote | It would need no wait, and is the next thing to try. |

## Tests

`Fence.FailoversAtTheLimitOfADiskUseNoMoreOfIt` and the two `Fence.NorDo...` after it. `Fence.ANewLeaderWithLittleDiskDrainsBesideAReaderThatIsOwedLittle` guards the nightly job.
With three restarts, the find's script no longer always filled the disks. With seven, the earlier code filled them at the fifth. The fixed code stayed within 1 MiB of where it was held, and caught up once the reader was back.

## Cost

A takeover of a shard that is out of disk reads up to 64 MiB before it runs anything.
After such a takeover, the shard also stands for an absent reader's messages from before it was full, if they are over a 64th of its store.
A full shard whose disks have room still goes a little further past its quota at each failover.

## Beside a sink that is away

A model testing the fix from outside found `failovers-fill-disk-beside-away-sink`, which is open. A sink is away, and its shard and its sender's are held on three equal disks. Each restart of the sink's leader adds 2 to 5 MiB, until the disks are full and the shard has no leader. The code before the fix stood for good after 8 restarts.
The cause has not been traced, and no fix has been tried. It may be the remainder above, or imports that each new leader takes in. The disks stay level if all three nodes are killed each time.
