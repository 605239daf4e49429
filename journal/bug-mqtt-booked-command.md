# The bridge dropped commands that were tagged ahead

**Found by** a model testing the bridge from outside (`bridge-drops-command-booked-ahead`). A route with a deadline of 1 s read a port whose client tagged its orders 2 s ahead. None of five was sent.

**Cause.** A subscriber gets an ingress message once it is saved, and the bridge took any tag from the future for a clock that had stepped.

**Fix.** A command from a port that its client tags waits in the bridge for its tag. For other sources a future tag still means a stepped clock.

To send it at once would break at most once: a new connection skips only what is tagged before it. That gap was there for commands less than a deadline ahead.

**Cost.** Those now wait for their tags too. A route holds up to 64 MiB, and loses them with the bridge, like any command.

**Test.** `BridgeFaults.ACommandThatIsBookedAheadGoesOnceAtItsTag`, which failed before.

## Sent twice over a slow link

**Found by** a model that tested this fix (`booked-command-twice-slow-link`): 20 of 980 came twice.

**Cause.** A command was released by its age, which is an upper bound. So a bridge on a slower link sent it before its tag, and a bridge that took over sent it again. A leader whose clock was ahead had the same effect.

**Fix.** It is released once the earliest that the nodes' time can be is past its tag. A later connection skips all before the latest that the time can be, so it skips that command.
To have the new connection skip more cannot work, since it does not know the other bridge's doubt.

**Cost.** A booked command's age is twice the clock's doubt when it is released, and its deadline must allow that. The doubt grows by 0.5 ms for each second in which no node is heard.

**Test.** `BridgeFaults.ABookedCommandWaitsForItsTagThoughItsAgeIsOverstated`, which failed before. The script then showed 0 of 957.

## Lost with a restart

The same tester restarted the bridge: 1,068 of 10,000 booked commands arrived, and no counter showed the rest.

**Fix of the count.** Those that a route holds as it ends count as `stale`, and so does a burst that a broken connection leaves unwritten. A bridge that is killed prints no counts.
`BridgeFaults.TheBookedCommandsThatEndWithABridgeAreCounted` failed before.

**They were still not sent, so [such a route is now refused](mqtt-identity-and-queues.md)** (`restart-drops-booked-commands`: 0 of 100, and 100 `stale`). That keeps to at most once. Two ways to send them were built, and both were taken out again.

- **Read again.** A new bridge reads a bookable port from the oldest message that is kept, and sends what is tagged after its connection.
- **Record first.** The same, but a bridge commits the tag of its last command before it sends a burst, and a new one skips through that tag. The progress of a spare ingress port stood in for a new kind of stored record.

Each case booked 100 commands, on one real node with Mosquitto, and was run once.

| Case | Today | Read again | Record first |
|---|---|---|---|
| The bridge is killed, and a new one starts | None came | 100, once each | 100, once each |
| The same, after 24 s of other traffic, with a replay window of 1 s | None | None | None |
| The node is down for 15 s, in which they fall due. Their deadline is 3 s | 100 | 100 | **None** |
| The same, but the node ran with `--ahead 1h` and returns without it. Then a new bridge starts | 100, once each | **All twice** | **99, over 5 s past their deadline** |

In the last case the nodes' time goes on from the log, so the tags lie ahead again. Only a client that lived through the outage knows that they have passed.
So the first way repeats commands. The second sends none during an outage, which today's bridge does, and its successor then sends them stale. To send without the record during an outage is the first way again.
Neither finds a booking that has left the replay window, as those that are booked far ahead do. A fix would need the shard to list its waiting messages, and a measure of the outage that outlives the bridge.

A federate that holds the order and writes it at its time has no such loss.
