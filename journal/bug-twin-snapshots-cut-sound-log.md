# Two tried snapshots made a sound log pass for an old one

**Found by** a model testing [the fix for two tried folders](bug-twin-backups-erase-sound-log.md) from outside: `twin-backups-still-erase-sound-log` and `old-folder-is-refused`.

## They knew its writer

Three running nodes were snapshotted, five more messages were saved, and the snapshots were started by themselves. Two were then put back. The five were gone, and `status` was healthy.

**Cause.** The sound node had not restarted, so the two knew the run that wrote its log. They did not know how far that run had got, and its last entries passed for a deposed leader's tail.

| Option | Verdict |
|---|---|
| Refuse any old log with a tail of its own | An ordinary backup of a leader would need an operator, and after a trim nobody can compare the tails. |
| Store the commit index | The last commit is on no disk when the power goes. |
| **Each start tells its peers where it found the log's end** | Taken. |

**Fix.** A claim or a mark carries the writer that it took over from, and where that log ended. Two disks that have run on together are no witnesses of a log that is longer than they were told. It is then judged like any unwitnessed log, at a start and in a change.
The state file's slot of 4 KiB has room for only eight such endings of each peer, in a field that was unused since format 3. We had first meant to keep 128.

## A vouch overwrote it

If the trial had given up the third place, the two go on alone and the sound log is refused. A truthful vouch then made it count, and their leader cut it, where 0.3.0 had at least set it aside.

**Fix.** A vouch is no evidence against a peer that has the place vacant after a run that was never on this disk. The log stays refused and whole, and refills the two once they are replaced.
Reading showed a second way in: a vouched disk that had counted more starts than the trial reopened the vacant place with no claim. A writer now sends any such process to claim it.

## An old folder was refused

0.3.0 refilled a folder whose writer was forgotten, after 128 starts or a replacement that took over no starts. The earlier fix refused it, which could halt every shard.

**Fix.** A start that is older than all that a disk remembers is forgotten, not denied. If a folder's writer is such a one, and it knows no start that the other disk denies, rank decides as it did in 0.3.0, and the log is kept aside.

**Tests.** Three new ones of `TwinBackups` and both `ForgottenBackups` failed before. `AreRefilledByTwoThatRunThoughThoseCannotRemember` again expects a refill when all three restart. 42,000 fresh runs of the random faults had no loss and no stall. The Spin models have one old disk at a time, and are unchanged.

**What remains.** Each takes two tried folders put back at once, which the manual forbids.

- Two that gave up the third place go on without it (`twin-backups-go-on-alone`). They look exactly like two sound disks whose third node is dead.
- The sound log is still cut if its node has not restarted since the snapshots, and the trial either started the third more than eight times, or never started it.
- After more than 128 starts in the trial, it is set aside like a forgotten folder.

**Cost.** A report grows by up to 600 bytes. A folder may need replacing by hand if an earlier copy from the same run was put back before it, and both other nodes have restarted since.

## A second reading of `twin-backups-go-on-alone`

The proof holds. Call the trial the real run and the real run a trial, and every disk and message is the same. In that history two sound nodes have lost the third and restart, which is just what vacancies are for.
In the test the third node is up, so the two could halt once they hear it. But they may have gone on before that, and one tried folder in a vacant place could then stop a sound shard. The sound log stays whole, and replacing the two brings its messages back.
