# `replay` and `incidents` misread earlier generations

**Found by** models testing from outside: `replay-faults-earlier-generation`, which is fixed, and `replaced-disks-lose-earlier-incidents`, which is half fixed.

## `replay` said that every federate differed

It looked for `code` in the folder that it was given, and a change leaves that one level up. It now looks there. Code that is really gone is an error that names `--module`, and no difference.

## Replaced disks lose the records from before a change

A change moves the incident logs to `generation-N`, and copies borrow only within the current generation. After each disk had been replaced, `incidents` listed 0 of 42 records, said nothing and exited with 0.

It now names a generation that no folder has. It also names one where a given node has lost its copy of a shard and no majority is left, since a single copy may have been away at the end. It exits with 2 until `retention.incidents` has passed since the first sign of a later generation, so that deleting an old one does not fail for ever.

**The records are still lost**, and `status --copies` still passes. No code was written for either way to keep them, since each needs a new format or protocol.

| Option | What it takes |
|---|---|
| Replacements fetch `generation-N` from peers | The old shards' copies may be on other nodes than the new ones, or on removed nodes. It needs a file transfer between any two nodes, and a way to tell a deliberate deletion from a loss. |
| Carry the excerpts in the seed | Likely the better one. Exports take each shard's unexpired excerpts, and the change puts them, with the old plan, in a noteworthy record of the new logs. Keeping, borrowing, expiry and `status --copies` then work as they are. It changes exports and adds a record, and a seed may grow by the incident quota. |

**Tests.** The three `Generations.*` fail without the fixes. The find's script stays as the test of the loss.

## A node that a change added

A model that tested this found `fixb-incidents-added-node-lost`: on such a node's folder alone, `incidents` exits with 2, and its help said that the generation was lost.
That folder is made just as a replacement's is, so nothing stored tells the two apart, and the list does lack those records. The exit code therefore stays. The help and the manual now give both causes, and the remark says to add an older node's folder, which `Generations.IncidentsTellsANodeThatNeverHadOneWhereToFindIt` checks.
Exiting with 0 for any subset of the nodes would hide a real loss from those who read one host at a time. To be exact, the plan would have to record the generation in which each node joined.
