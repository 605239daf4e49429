# `replay` and `incidents` misread earlier generations

**Found by** models testing from outside: `replay-faults-earlier-generation`, `replaced-disks-lose-earlier-incidents` and `fixb-incidents-added-node-lost`. All are closed.

## `replay` said that every federate differed

It looked for `code` in the folder that it was given, and a change leaves that one level up. It now looks there. Code that is really gone is an error that names `--module`, and no difference.

## Replaced disks lose the records from before a change

A change moves the incident logs to `generation-N`, and copies borrow only within the current generation. After each disk had been replaced, `incidents` listed 0 of 42 records, said nothing and exited with 0.

The first answer only said so: `incidents` names a generation that no folder has, or where a shard has lost a majority of its copies, and exits with 2 until those records would have expired. That stays for what a change did not carry on.

**Fix.** A change carries the records on. Each export has its copies' excerpts. They are merged, and wrapped with the old plan as *carried pieces*, which `install` writes into the new incident logs as excerpts of entries 1 to K. The new log starts after those, and its headers name K as the last noteworthy entry.
To a copy that is a log that has been trimmed, so keeping, borrowing, expiry and `status --copies` work with no change to a node. The next change carries on what has not expired.

| Option | Verdict |
|---|---|
| Replacements fetch `generation-N` from peers | The old copies may be on other nodes, or removed ones. It needs a file transfer, and a way to tell a deletion from a loss. |
| A noteworthy record in the seed | Up to the incident quota would go into the shard's log, and count against its quota. |
| All records to one new shard | One quota would have to hold what many did. They are spread over the shards with the most copies. |
| Export the noteworthy entries of every copy's log | A deposed leader's last entries were never committed. Only incident logs count from all copies, and the log from the latest. |

**Format.** Exports have `records`, a pack has `shard-N.bequest`, an excerpt may be a carried piece, and a seed starts at K + 2.

**Cost.** Exports, packs and the memory of `change` grow by the records, of which each export has its own copy. With 900,000 tardy records on four nodes a change took 1.5 s. Each new shard that takes records also takes the old plan. They count towards its incident quota, and go first.

**Left.** Not carried are records that the quota had already dropped from the incident log, what exceeds a new shard's quota, and over 1 GiB from one node. `incidents` reports the second once its folders are gone, and `change` the last.

**Tests.** `stored_format.Generations.RecordsOutliveTwoChangesAndEveryDisk` fails without the fix. `CarryRecords.*` cover the merge and the limits. The tests of a lost generation now use the folders of format 2, since a change no longer loses one.

## A node that a change added

On such a node's folder alone, `incidents` exited with 2, since nothing stored told it from a replacement that had lost a generation.

**Fix.** Neither needs the old folder now. Every new shard gets a carried piece that says from which generation on records were carried, and no folder is expected for those. A node with no shards has nothing to lose.
That piece expires too. A history that begins after a noteworthy entry shows that it has, or that the generation is older than the retention, so nothing is expected then either.

**Left.** A node with shards that 0.1.0 added still gives 2, until those records would have expired.

**Test.** `changes.Generations.IncidentsMissesNothingOnANodeThatAChangeAdded` fails without the fix. The test before it added no node, and only deleted a folder.

## A second change hid that records had been crowded out

**Found by** a model testing the carried records from outside: `crowded-out-heirlooms-unreported`. `incidents` listed about 50,000 of 64,000 tardy messages and warned of nothing.
Its warning rests on a pruned incident log, and a change starts new ones, whose carried pieces still said that nothing was left behind.

**Fix.** If no copy has a shard's first excerpt, and the rest fill as much of the quota as that warning asks, the ending generation and those before it count as left behind. `incidents` then asks for their folders.
**Cost.** It asks too where the first records had merely expired from a log that is over a third full. **Test.** `CarryRecords.SayThatRecordsHadBeenCrowdedOut`.

## A change hid that it had only some records

**Found by** reading what was left above. If a node had over 1 GiB or a damaged page, only `change` said so. If no copy had ever seen some records, nothing did. The carried pieces said that nothing was left behind.

**Fix.** An export marks such a copy as partial. Unless each shard has one that is not, the generation counts as left behind, and `incidents` asks for its folders.
**Cost.** One field in an export. It asks too where partial copies fill each other's holes. **Test.** `CarryRecords.SayThatNoCopyCouldPassOnAll`.

## A later change did not go back for what 0.1.0 had left

The records of a generation that 0.1.0 ended stayed in `generation-N` through any number of later changes, and went with the disks.

**Fix.** A node also exports each `generation-N` before the one from which its present records say that all were carried. Each is merged like the ending generation. It lowers that mark only if a majority of each shard's copies was there, and no generation between is missing, so `incidents` still reports a true gap. A folder that cannot be read is named, and does not stop the change.

| Option | Verdict |
|---|---|
| Export every `generation-N` | Simpler, but each change would read all the folders that were never deleted, for records that it has or that have expired. |
| Take them up at a node's first start | Records are numbered before a log's first entry, so only a change can add them. |
| Export those that were not carried | Chosen. They have a further 1 GiB for each node, newest first. |

**Tests.** `Generations.OneThatWasLeftBehind...` and `OneThatOnlyAMinorityHas...`, on the folders of format 2.

**Left.** Folders that are all lost before any further change stay lost, and a node that an earlier change retired takes no part in this one.
What exceeds a quota cannot be both carried and within it, and stays in `generation-N`.
