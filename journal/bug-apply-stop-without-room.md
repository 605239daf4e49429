# One small disk halted every shard after `apply --stop`

**Found by** a model testing under stress from outside.

**How it showed.** A subscriber was away with 16 MiB waiting, and one node of three had 40 MiB free. The dry run passed and the change was decided. That node then ended at each start, for lack of room, and the other two waited for it. No shard had a leader until an operator made room.

**Cause.** The dry run writes one copy of what is carried. After the verdict, from which there is no way back, a node writes about five more: the parts that it keeps for others, its own part unpacked, and its new logs.

**The fix.** Each export says how much its disk has free, and which disk that is. `combine` knows the size of every new shard, so it adds up what each node will write, by disk, and refuses what does not fit. The dry run and the real change share that check. So it refuses before anything stops if it can, and otherwise the earlier plan starts again.

| Weighed | Verdict |
|---|---|
| A file that holds the room from before the stop | It would keep other programs from taking the room in the few seconds between the export and the install, which this check does not. But the size is known only at the stop, and the file must be given up before it is used. |
| Let the new generation start without one node | It is the real cure for this and for a node that dies during the change, and is not built. The verdict must first be on a majority of disks, another node must be able to finish it, and a new log's first start must not need every copy. |

Both were [built later](stop-without-a-node.md).

Sizes are taken before compression, so a backlog that packs well may be refused needlessly.

**Tests.** `RoomForAChange.*` has the sums.
The find's script passes, with the change refused by the dry run at 40 MiB, and at 77 MiB on the node that combines. With 105 and 141 MiB the change is made. The find had needed 72 and 80 MiB, so the estimate is cautious.
