# An old and a new bridge sent the same commands

**Found by** a model testing the connectors from outside (`overlapping-bridges-repeat-commands`). In 3 s of overlap, 120 of 555 commands came again, some after newer ones.

**Cause.** Each took the connection from the other. The loser's subscription went on, and at its next connection it sent all that was within the deadline.

**Fix.** A connection carries only commands tagged after the broker's welcome, by the latest that the nodes' time can be. The broker has ended the other connection by then, so no command can go by both.

To skip only after a takeover would need the broker's word, which a broken connection does not bring. Nor would it show a bridge that came and went during an outage. For the loser to exit has the same gap.

**Cost.** A command that is made while the bridge has no connection is dropped, even if its deadline has not passed. A connection waits twice the clock's doubt before its first command.

## A route that has moved

The fence is the connection's name, which had the route's place in the file. A model testing the bridge from outside put a new route in front, and 99 of 258 commands came twice (`reordered-routes-repeat-commands`).
The name is now a hash of the topic, or of the durable subscriber. Further routes with that topic count on from it.

| Option | Verdict |
|---|---|
| Hash the port too | A route whose pattern is widened would lose its fence. |
| One connection for all commands | It has no gap, but one route's burst would hold up another's brakes. |
| A further connection as the fence, pinged before each burst | It has no gap either, but needs a thread that all routes wait for. Not built. |

**Cost.** The client ids change, so a bridge does not displace one of an earlier version. A route whose topic is edited in place, as from `bank/0` to `bank/{}`, no longer displaces its old self.

**Tests.** `OutgoingFaults.ABridgeThatWasReplacedRepeatsNoCommandWhenItComesBack` and `ABridgeIsReplacedThoughItsRouteHasMovedInTheFile`, which each failed before.

## Any edit of the routes

That left edited topics, and routes which share a topic and change places (`moved-route-of-shared-topic-repeats`, found by a model testing the fix).

**Cause.** No name that is made from a route survives every edit of it.

**Fix.** The fence is one connection for the whole bridge, `ID-out`. A route sends a command only if it was tagged after that connection's welcome, and the broker has answered a ping on it that left after the command was due. Two bridges never hold it at one time, so no command meets both conditions twice.
A route connects only while its bridge holds the fence. Otherwise one bridge could have the fence and the other the route, and neither would send.

| Option | Verdict |
|---|---|
| A fence of its own for a single route too | A broker that names sessions by the login allows one connection. So a bridge's only route of commands is itself the fence. |
| Name a connection by its federate | It has no gap, but a federate's large messages would hold up its brakes. |
| Let an answer vouch for the next 100 ms, and have a new holder skip as long | It saves the round trip below, but drops a fifth of the commands during an overlap. |

**Cost.** With several routes of commands: one more connection and thread, and a second ping for each burst, beside the first. A command that comes during a ping waits for the next, so up to two round trips.
During an overlap, a route that only one of the files has is served only in its bridge's turns.

**Tests.** `OutgoingFaults.ABridgeIsReplacedThoughAnotherRouteToItsTopicNowComesFirst`, `ABridgeIsReplacedThoughAllItsTopicsAreEdited` and `ABridgeIsReplacedByOneThatJoinsItsRoutes`, which each failed before.

## The fence's pings were held up

**Found by** a model testing that fix from outside (`fence-pong-held-by-nagle`). With eight routes, a deadline of 40 ms and no fault, half of all commands were dropped as stale.

**Cause.** The fence sent a ping for each route, without waiting for the one under way. Mosquitto leaves Nagle's algorithm on, so it held the second answer until TCP had acknowledged the first, 40 ms later. A keepalive could do the same on any connection.

**Fix.** `BrokerLink` sends a ping that was asked for only when none is under way, and it serves all who asked meanwhile. `TCP_QUICKACK` was not tried, since it would not reach past a proxy.

**Cost.** A command that meets a keepalive waits for up to one more round trip.

**Test.** `LinkPings.OneIsUnderWayAndTheNextServesAllWhoAskedMeanwhile`, which failed before. The script then showed 8 of 2,328, as it does with Nagle's algorithm off. That is one tick, probably at the bridge's start or end, which was not checked.
