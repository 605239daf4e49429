# Commit, release and recovery

## The problem

No crash may lose a saved message or let a tag be sent with two contents, and no advance may wait for a disk.

## One gate

The engine writes into a batch and never stops for it. All that a leader would say (messages, frontiers, acknowledgements, replies to clients) queues
behind the batch that produced it, and a deposed leader is destroyed whole. So there is one place to get right, and no undo.

Links, subscribers and sinks are fed by parsing the committed batch, not from a side list built as it was written. It costs a pass over each batch,
and in return a live message and a resent one take the same path.

Two answers looked safe to give without a commit and are not:
- "Your session is saved through n." A deposed leader may give too low an n. A client that then numbers new messages from n + 1 has them dropped as
  duplicates. Opening a session now logs a record.
- "A peer has seen more of me than I have, so my disk is old." A deposed leader sees just the same. It halts only if it can still commit.

## Links number by log index

A link needs sequence numbers that survive failover on either side. The sender's log index is one already. The receiver logs the last index whose messages
it has, subscribes from there, and subscribes again whenever anything goes wrong. So the sender keeps no queue: a slow or dead receiver is a position in the log.

## Rounds of snapshots

A round is a checkpoint of the shard's tables, then each federate's snapshot, spread over half the interval, then an end mark. Recovery starts at the
checkpoint, and each federate sleeps until its snapshot comes by.

What should a snapshot do with the messages that wait at its inputs?
- Leave them out, and start recovery at the oldest one. Then recovery has to track the queues of federates that are still asleep.
- Always include them. A federate that is blocked for ten minutes would have its backlog written again in each round.
- Chosen: include up to 256 KiB. A federate with more, or one that is quarantined, is a *straggler*: the round points to its last snapshot instead.

That alone left out for ever a federate that works on with a long queue. So one that has run since its last snapshot gets another once three times its backlog has been logged, as a large state does.
The copy is made in one go, so it stops at 16 MiB, and at 1 MiB in a shard with deadlines that is below its quota. Those two figures are guesses, and their pauses were not measured.
A snapshot that points into the log for its queue would need no limit, but it is the first option above.

## Thinning instead of spill files

A stalled receiver must pin its own messages and not the whole stream. Spill files would need their own format, their own reader and their own transfer
to a copy that is catching up. Instead old entries are rewritten once with only the records that someone still needs, under the same indexes. Links, recovery and
replication read a thin entry like any other. In a test where the receiver is down for 20 s and gets 8 of each 508 bytes, the log stays under half of the stream; what remains
is mostly entry headers.

What may go is a pure function of the last committed round. An earlier version used the leader's latest acknowledgements, and a new leader, which knows only
the checkpoint's, could then have asked for entries that were already gone. That was found on paper.

## A fault that the tests found

The log never shrank. Finding the latest round takes three reads, each of which may go to the disk, and housekeeping tried one step every 250 ms. With rounds every 100 ms
the target moved before it was reached. It now goes on as soon as a read completes.

## Stop

A stop is a logged limit, and the coordinator is a client. A shard is drained when it has no event up to the limit and its messages are acknowledged; two equal
polls of all shards show that nothing is in flight. It does not need its inputs to be known through the limit, or an idle client-tagged port would block every stop.

When does a shard go on? "When the stop was in the log at start-up" fails for a copy that was behind, pulls the stop, and then leads. The rule is that the stop tag is
earlier than the start of the leader's process.

A stop ends with a full round of snapshots, so that new code at the next start has no old step to replay.

## The replay window after a refill

A copy that is far behind skips to `needed_from`, so that three copies are current again within seconds. A process test then
showed the price: once that copy led, it refused a cursor that was inside the replay window and that both other copies held.

| Option | Why, or why not |
|---|---|
| Refill the whole window | At 20 MB/s that is 1.2 GB for each shard, against a target of 15 s. |
| Hand the lead only to a copy that holds the window | A pinned shard has no other leader. A plain restart skips too, so each would unbalance the cluster for a minute, and a rolling restart would find no successor. |
| Clients read from followers | A second kind of connection in every client library, and a switch in mid-stream. |
| **The leader asks the other copies** | Clients do not change. A follower filters its own committed entries and keeps no state, so only the subscriber's messages cross the network. |

A leader asks only while its own log is shorter than the window, so an expired cursor is otherwise refused at once.
