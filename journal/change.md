# Changing a federation

A shard's log numbers federates, inputs and channels as its plan does, so a node refused any edit of the files. Adding a crane meant starting again with empty books.

## New logs that look old

| Option | Verdict |
|---|---|
| A `Replan` record inside the running logs | Not built. Every reader of a log would need a plan for each stretch of it, and a federate that moves needs an exchange between shards, with its own failures. |
| A first state in a file beside each log | Not built. A replaced disk is refilled from the other copies' logs, so it would need a second way to be sent. |
| New logs whose first entries hold it | Chosen. |

The first sketch began each new log at entry 1, with a new record that told `verify` and `replay` not to assume initial states. It also had a problem with what a durable
subscriber has not read: as `emit` records, those messages would look to the verifier like new ones that no receiver got.

Both go away if the log starts at entry 2, with those messages in thin entries before a checkpoint. That is what a trimmed and thinned log looks like already. Recovery,
replication, subscriptions, sinks, `verify` and `replay` took it with no edit, and the port's ledger was exact through four changes at the first try.

The seeded copies have a ballot, so they start under the restart rule and not as a new federation. That costs waiting for all three at the first start. In return a folder may be
copied or installed twice, and is at worst an old disk.

## Reading a log without its code

The old module has often been overwritten by the time of a change. Stand-in types hold each state as bytes, which is enough after a clean stop: its last round covers every step.
Only a federate with steps after its last snapshot needs real code, and the replay checks whatever code it is given.

A quarantined federate with input waiting keeps its shard from ever reaching a stop. So "refuse unless it stopped cleanly" would have refused the very change that brings the fix.
The rule became: every shard has the same stop, and only a quarantined federate and its descendants have events before it.

## Sessions

A shard counted a session's items in one number for all its ports. A change can split those ports, which the number cannot follow. It can also join two shards, and then a sum
passes over the wrong items if the publisher had been cut off with one shard ahead of the other. So a named session now logs a count for each port, and a publisher that replays
passes over items port by port. By the format, that adds two or three bytes to the log for each run of items on one port. Its cost in time was not measured.

## Cursors

Translating an old cursor needs the old log, which is the thing that a change leaves behind. They are refused: the text already carried a fingerprint, which now covers the generation.
Message ids are a port's name and a tag, and a surviving federate keeps its floor, so none repeats. The SQLite example needs only those and the origin.

Clients at first kept retrying after a change, as in an outage, and one that waits for ever would have done so. They now fail, but only on meeting a later generation, so that a node
with an old disk cannot end them.

## The switch

Exchanging two sibling directories in one `renameat2` is atomic, but fails where a node's folder is a mount point. The files move inside the folder instead. That need not be atomic,
because the folder is frozen from the export to the last step: it only has to be repeatable. The test kills a change after each of its renames and syncs, runs it again and compares the result.
It does not drop unsynced writes, so the order of the syncs has been checked only by reading.

Freezing is also what stops the old generation from running on beside the new. Its token ties an export to a folder that has not run since.

## Random changes

Each random federate's state is a hash of all that it was ever given. On 3,000 seeds without timeouts, two changes to other nodes, copies and cuts ended in the same hashes as two plain restarts.

The first version left 30 s between runs, and could not stop. Only timers pause in a gap: loops and actions go on, and had 30 s to catch up. With timeouts and edits, some seeds
breed tags in a loop faster than its shards can agree on them (600,000 messages in 450 ms, with the first run still unchanged). The test leaves such a seed, and says so, once it has seen that the loop still moves and has verified the history so far.
Of 240 batches of ten such seeds, four changes each, 221 passed and none failed. The other 19 ran out of their 15 s. Of the two slow seeds that were run alone, one passed after 34 s,
and the other was busy scheduling actions.

## Not done

The planner starts afresh, so going from 6 nodes to 5 moved 13,321 of the port's 20,001 federates. That costs nothing but the copying, since every shard is rewritten anyway; but a
federation with terabytes of backlog would want untouched shards left alone.
