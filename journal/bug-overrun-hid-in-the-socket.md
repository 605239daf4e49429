# A federate with no timer was held for 2 s, and no overrun was recorded

**Found by** a model testing the network from outside: `overrun-unrecorded-without-timer`. Its node was paused, or a neighbour's reaction took 400 ms.

**Cause.** A hold counts from the event's arrival if that is late, so that a late sender is not the receiver's overrun. A message arrived when it was read, and a stalled thread reads nothing.

| Option | Why not |
|---|---|
| Count every hold from the tag | Each late sender would be a `busy` receiver. |
| The kernel's time of receipt | It does not cover what a sender kept while the link was down, or a restart. |

**Fix.** A message's arrival is put back by the part of the thread's last stall, or of the time before a takeover, that came after it was ready. A shard says when that was. Any other message is taken to have been ready at its tag, and is put back only by a stall, since a client may fill in old tags after a stop. A stall counts only until as long again has passed.

The first version did that however long after the outage the message came. In 4 of 600 seeds the simulator then found a `recovering` overrun seconds after the recovery, on a link that had stayed down. So the message must come within a maxwait of the outage's end, which is the grace that a federate with a timer gives it.

**Cost.** After an outage such a federate logs an overrun for each tag, as one with a timer does. A client that is late just after a stall of the node can get an overrun no longer than that stall.

**Left.** If a link takes longer than the maxwait to come back after a restart, its messages count as late events, and no overrun is recorded. So do those of a backlog that takes longer than the maxwait to read after a pause, as a model that tested this fix found with 1,000 sensors. The grace should go on while such messages keep coming, and the simulator's check of overruns would have to know that too. `verify` has no evidence of when a message was ready, so it would not notice if these records went missing.

**Tried since.** Going on while such messages come at most a maxwait apart mends the restart, but not the backlog, which has longer gaps. With 500 ms in place of the maxwait, both finds' scripts pass.
Either way the simulator's check of overruns must change, since it allows none later than a maxwait after the outage: the first form failed 5 of 400 seeds.

A whole fix was built, and is not in the tree, because nobody else had checked its change to that fault test. `Recorder` keeps two small objects, for the last takeover and the last stall. Each holds when its outage ended and when it last heard a message of that outage from another shard, and is over after 500 ms of silence.
`Dispatch::route` counts a message as held if that still lasts and it was due before the outage ended. The simulator's check follows the same arrivals in the log, and allows a step 5 ms after its own message, for that federate and tag alone. 12,401 seeds and both scripts passed.

**Tests.** `OverrunWithNoTimer.*`, and `Overrun.IsRecordedForAClientsMessageThatWaitedThroughAPause`. A worker used to look at its clocks only for a peer's frame, so a client's was taken in before the stall was known.
