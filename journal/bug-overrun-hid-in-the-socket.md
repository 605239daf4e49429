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

**Half of that was undone.** It applied after a takeover too, and the simulator's check of overruns was loosened to match. A model testing the change found `fixb-restart-blamed-for-cut`: a restart of 0.1 s, just before a sender's cut of 5 s healed, got overruns of 5 s.
A stall's length is measured, but a new leader does not know when the last one ended. An only copy that is idle writes nothing, so after a kill the two cases leave the same log. It would take a record of being alive, which is a sync at intervals in every idle shard.
That model also judged the changed check to be less strict: it exempted federates with timers too. So the takeover's half and the change to the check are both out, and `restart-leaves-no-overrun` is open again. The earlier check passes with the stall's half (700 seeds).

**Left.** A link that is silent for over 500 ms, and over the maxwait, brings late events and no overruns. `verify` has no evidence of when a message was ready, so it would not notice if these records went missing.

**Tests.** `OverrunWithNoTimer.*`, `Overrun.IsRecordedForAllOfABacklogThatTakesLongToRead`, and `Overrun.IsRecordedForAClientsMessageThatWaitedThroughAPause`. A worker used to look at its clocks only for a peer's frame, so a client's was taken in before the stall was known.

**The earlier check was then too narrow for the stall's half.** Seeds 722410 and 727052 at c20b028 failed with `nothing explains "frozen"`. In each, a federate with no timer ran a tag of the freeze as soon as its message came, which was 6 ms or more after the thaw.
The check now lets the limit run to the first message for that tag, but only for the cause `frozen`, a federate with no timer, and a backlog with no silence of 500 ms. Takeovers, and the rule that a long hold is on record, are checked as before.
