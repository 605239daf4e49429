# `replay` and `incidents` misread earlier generations

**Found by** models testing from outside: `replay-faults-earlier-generation`, `replaced-disks-lose-earlier-incidents` and `fixb-incidents-added-node-lost`. All are closed.

## `replay` said that every federate differed

It looked for `code` in the folder that it was given, and a change leaves that one level up. It now looks there. Code that is really gone is an error that names `--module`, and no difference.

## Replaced disks lose the records from before a change

A change moves the incident logs to `generation-N`, and copies borrow only within the current generation. After each disk had been replaced, `incidents` listed 0 of 42 records, said nothing and exited with 0.

The first answer only said so: `incidents` names a generation that no folder has, or where a shard has lost a majority of its copies, and exits with 2 until those records would have expired. That stays for what a change did not carry on.

**Fix.** A change carries the records on. Each export has its copies' excerpts. They are merged, and wrapped with the old plan as *heirlooms*, which `install` writes into the new incident logs as excerpts of entries 1 to K. The new log starts after those, and its headers name K as the last noteworthy entry.
To a copy that is a log that has been trimmed, so keeping, borrowing, expiry and `status --copies` work with no change to a node. The next change carries on what has not expired.

| Option | Verdict |
|---|---|
| Replacements fetch `generation-N` from peers | The old copies may be on other nodes, or removed ones. It needs a file transfer, and a way to tell a deletion from a loss. |
| A noteworthy record in the seed | Up to the incident quota would go into the shard's log, and count against its quota. |
| All records to one new shard | One quota would have to hold what many did. They are spread over the shards with the most copies. |
| Export the noteworthy entries of every copy's log | A deposed leader's last entries were never committed. Only incident logs count from all copies, and the log from the latest. |

**Format.** Exports have `records`, a pack has `shard-N.bequest`, an excerpt may be an heirloom, and a seed starts at K + 2.

**Cost.** Exports, packs and the memory of `change` grow by the records, of which each export has its own copy. With 900,000 tardy records on four nodes a change took 1.5 s. Each new shard that takes records also takes the old plan. They count towards its incident quota, and go first.

**Left.** Not carried are generations that 0.1.0 ended, records that the quota had already dropped from the incident log, what exceeds a new shard's quota, and over 1 GiB from one node. `incidents` reports the first and the third once their folders are gone, and `change` the last.

**Tests.** `stored_format.Generations.RecordsOutliveTwoChangesAndEveryDisk` fails without the fix. `Bequests.*` cover the merge and the limits. The tests of a lost generation now use the folders of format 2, since a change no longer loses one.

## A node that a change added

On such a node's folder alone, `incidents` exited with 2, since nothing stored told it from a replacement that had lost a generation.

**Fix.** Neither needs the old folder now. Every new shard gets an heirloom that says from which generation on records were carried, and no folder is expected for those. A node with no shards has nothing to lose.
That heirloom expires too. A history that begins after a noteworthy entry shows that it has, or that the generation is older than the retention, so nothing is expected then either.

**Left.** A node with shards that 0.1.0 added still gives 2, until those records would have expired.

**Test.** `changes.Generations.IncidentsMissesNothingOnANodeThatAChangeAdded` fails without the fix. The test before it added no node, and only deleted a folder.

## A second change hid that records had been crowded out

**Found by** a model testing the carried records from outside: `crowded-out-heirlooms-unreported`. `incidents` listed about 50,000 of 64,000 tardy messages and warned of nothing.
Its warning rests on a pruned incident log, and a change starts new ones, whose heirlooms still said that nothing was left behind.

**Fix.** If no copy has a shard's first excerpt, and the rest fill as much of the quota as that warning asks, the ending generation and those before it count as left behind. `incidents` then asks for their folders.
**Cost.** It asks too where the first records had merely expired from a log that is over a third full. **Test.** `Bequests.SayThatRecordsHadBeenCrowdedOut`.

## A change hid that it had only some records

**Found by** reading what was left above. If a node had over 1 GiB or a damaged page, only `change` said so. If no copy had ever seen some records, nothing did. The heirlooms said that nothing was left behind.

**Fix.** An export marks such a copy as partial. Unless each shard has one that is not, the generation counts as left behind, and `incidents` asks for its folders.
**Cost.** One field in an export. It asks too where partial copies fill each other's holes. **Test.** `Bequests.SayThatNoCopyCouldPassOnAll`.

**Left.** `earlier-releases-generation-not-carried`: a later change does not go back for a generation that an earlier release ended. `incidents` names it and exits with 2. Exports would need each such folder's plan and latest copy; that was not tried.
What exceeds a quota cannot be both carried and within it, and stays in `generation-N`.
