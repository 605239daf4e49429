# Two folders from one trial made the sound disk give up its log

**Found by** a model that tried the manual's limits from outside: `limits-twin-backups-erase-sound-log`. Three folders were copied, and the copies started three times by themselves. Two of them were later put back. The third node set its log aside, 20 of 30 saved charges were gone, and `status` was healthy.

**Cause.** The two witness each other, and neither knows the sound log's writer. An unwitnessed log was set aside if a log that counts ended at a later position. But positions rank logs only within one history, and each idle start on the bench raises the term.

**Fix.** The disks cannot tell two tried folders beside a sound one from one tried folder beside two sound ones, so they no longer choose.

- An unwitnessed log that names its writer is set aside only if a log that counts has its last entry, by term, index and the time at which it was sealed. Otherwise it is refused, and no copy joins.
- Rank still decides beside a copy that runs or is vouched for, unless the doubted place is vacant there. Two tried folders cannot have begun to run against the sound one in any other way.

That alone would have left two more ways to the same loss, and both now have a test.

| Way | Now |
|---|---|
| The sound node stays up while the two come back. They counted, shut it out with the bench's start numbers, and went on. | Two disks are no witnesses of each other if the third log is known to count, and neither side knows the other's last run. Both are refused. |
| The operator vouches for the sound disk, as the refusal says. The two stored its mark, so it passed for a stale part of their history, and was overwritten. | A copy answers a mark only once its own log counts. Until then the vouched log names its earlier writer, and the rule above applies. |

We first tried the strict rule everywhere. With backups that never ran, the replacements by hand in 1,000 seeds rose from 7 to 30, an old host that took turns with its replacement was never refilled, and a vouch no longer ended the wait in a shard of two copies. The exception for a copy that runs mends the last two.
We also tried to have a copy ignore marks until its log counts. A late mark is sometimes a sound log's only witness, so it is stored and only the answer waits.

**Tests.** The three of `TwinBackups` failed before the fix. Two tests of `TriedBackups` and one on real nodes expected a tried folder that is behind to be refilled while the other two restart. That is the very history of this bug seen from the other side, so they now expect a refusal that a replacement ends. Refilling is still tested, for a folder with no entry of its own and beside two copies that run.

**Elsewhere.** `change` calls the same `judge_log`, so it now names such a log as an obstacle. A log that is set aside holds nothing of its own, or has lost to copies that run, so a later refill may replace it.

**What remains.** These take two disks put back at once, which the manual forbids.

- Two folders that were tried without the third have given up its place, and go on without asking it. Its log is kept and refused, and `status` is not healthy, but tags are sent again. To wait for it would be to have no vacancies.
- If the sound node has not restarted since the folders were copied, they know its writer. It then looks like a copy that was away, and its last entries like a deposed leader's tail.
- A log that names no writer is still ranked by position. A log that is filled for a move is such a one, and the others may have trimmed its last entry.

**Cost.** A folder that was tried, or is so old that its writer is forgotten, now has to be replaced by hand if its place is vacant or both others restart. It used to be refilled if it was behind. A vouched copy says `recovering` until a peer has claimed its start. No format changes.

**One replaced disk was enough to forget a writer.** A model that tested this fix from outside put back a folder from before its node's disk was replaced (`fix6-old-folder-is-refused`). Its last entry had been trimmed, so it was refused, and the advised vouch did not help. A copy that restarts keeps only those starts of a peer that the peer lists itself, and a replacement listed none of the disk before it. Now a copy that joins takes over the starts of its place that both peers know, so such a folder counts and catches up. `TriedBackups.AndThoughItsOwnDiskWasReplacedAndItsLastEntryIsTrimmed` shows it. A folder is still forgotten after 128 starts, if its disk was replaced under an earlier release, or if the replacement had only one peer to ask. The refusal now says to replace such a folder.

## Twins that had given up the third place

That first remainder lost saved messages (`twin-backups-go-on-alone`). We had argued that to wait for the third copy would be to have no vacancies. That holds only while a copied folder cannot be told from its original, and the kernel can tell: no tool sets an inode's birth time.

| Option | Verdict |
|---|---|
| A duplicate gives up no place | It stops a vacancy from being made on a bench. It misses two backups that were taken during a real vacancy, which has ended since. Folders that were all moved with `cp` would also never get a vacancy, nor a moved copy. |
| Two duplicates that both restart do not trust a vacancy | Taken. It is one more condition in `could_warn`, and covers both cases. It only makes a copy ask more peers, so the Spin model's argument stands. |
| Use the birthmark of the file `started` | `rsync` skips that file, since it never changes, so a trial that was put back with it would look original. The state file changes at each start. |

The mark of a duplicate is stored, so a trial stays one even if it is copied back over the original's own inode. It ends beside an original whose log counts, or by a vouch, so folders that are moved one at a time lose nothing. A log from an earlier release has no birthmark on record, and is taken as it is first found.
The cost is one vouch if all folders were copied at once, a node is dead, and the other two both restart. `RandomFaults` now makes half of its backups duplicates. [Snapshots of whole disks remain](what-no-system-can-tell.md).
