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

**A maxwait was too short.** Models testing this fix found that a link can take longer to come back (`restart-leaves-no-overrun`), and a backlog longer to read (`backlog-understates-overruns`).
Now a message from another shard also counts for as long as those of the outage keep coming, at most 500 ms apart. Gaps of a maxwait mended the restart, but not the backlog of 1,000 sensors.

The simulator's check allowed no overrun later than a maxwait after its outage, which is the bug itself for such a message. It now follows those arrivals in the log by itself, and allows a step 5 ms after its own message, for that federate and tag alone. 10,900 seeds passed.

**Left.** A link that is silent for over 500 ms, and over the maxwait, brings late events and no overruns. `verify` has no evidence of when a message was ready, so it would not notice if these records went missing.

**Tests.** `OverrunWithNoTimer.*`, `Overrun.IsRecordedForAllOfABacklogThatTakesLongToRead`, and `Overrun.IsRecordedForAClientsMessageThatWaitedThroughAPause`. A worker used to look at its clocks only for a peer's frame, so a client's was taken in before the stall was known.
