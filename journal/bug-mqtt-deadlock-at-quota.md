# The bridge and a full shard waited for each other

**Found by** a model checking its record of clients' requests (`record-bridge-deadlocks-at-quota`). A ledger waited for a silent meter until its shard was full. When the meter came back, 1 of 150 messages stayed booked for good.

**Cause.** The bridge sends no round before the last is saved. The shard refused that round until it had the meter's message, which stood in a later one.

**Fix.** Once a save has stood for 1 s, the tagged messages that the bridge holds go ahead of their rounds, each port's in order. They need no bookmarks, and are acknowledged in their turn.
A connection that breaks meanwhile is made again, since the awaited message may come only by the next. That one takes no round until the old one is saved.

| Option | Verdict |
|---|---|
| Send whole rounds ahead | Bookmarks tell only one round of resends, so a crash would double stamped messages. |
| Send all tagged messages at once | All before the awaited one is admitted, up to 256 MiB past the quota. So a port sends 1 MiB, and more once that is saved. |
| Take them out of the inbox | After a pause that connects again with the round unacknowledged, which doubles some if its last expires. They are marked in place. |
| Ask for `latest` on the same publisher | The question stands behind the refused frames, and is never answered. A second publisher asks. |

With a stamped and two tagged ports, 21,782 messages each were saved once and in order, through 34 faults in which the connection broke or the bridge ended while the node was paused or dead.

**Cost.** With a tagged route: a thread for each round, and up to 1 MiB more for each port during a stall. More tagged resends count as `repeated` after a crash.

**Left.** The awaited message must be among the 256 MiB that the bridge holds, and within the broker's window of 65,535.

**Left: one dead shard stalls the other shards' stamped routes** (`dead-shard-stalls-incoming-routes`: 1 of 10 booked on the sound node). Nothing is lost.
MQTT wants acknowledgements in order, so none passes the dead shard's message, and stamped messages cannot go ahead, as above. It needs a broker session for each shard.
A bank's one filter would become one for each member, and what is queued would have to move between sessions at a `change`. That [came later](mqtt-identity-and-queues.md).

**Tests.** `test_the_meter_is_heard_behind_a_round_that_is_refused` and `test_so_it_is_if_only_a_later_connection_brings_it`, which both failed before.

## What a tester of this fix found

A model ran 80,277 messages through 99 faults inside such stalls, and none was lost, doubled or reordered. It found two stalls, which the earlier code had too.

- `question-behind-refused-round`: the question for a port's latest tag went by the first publisher unless a flush was under way, and so waited behind a refused frame of its own round.
  A round's questions now all come before its first message, when nothing can be refused. To use the second publisher for all would cost each bridge more connections.
  I guessed that the empty promise which closes a round could be refused too, but a shard refuses only payloads. `test_so_it_is_if_it_shares_that_round_and_needs_a_question` failed before.
- `expiry-question-stalls-tagged` and `fixg-dead-shard-question-stalls-tagged`: the questions for a shard's time block the one thread that feeds all ports. Nothing is lost.
  To leave out the question would drop good messages after a leap of the node's time, or let one wild tag hide all later ones. To send later messages ahead during it would pass those of the round that is already taken.
  It needs questions that do not block, for each shard, asked before a round is taken. A queue for each shard ended it.
