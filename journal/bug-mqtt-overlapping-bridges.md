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

**Still open.** That, and routes which share a topic and change places (`moved-route-of-shared-topic-repeats`).

**Tests.** `BridgeFaults.ABridgeThatWasReplacedRepeatsNoCommandWhenItComesBack` and `ABridgeIsReplacedThoughItsRouteHasMovedInTheFile`, which each failed before.
