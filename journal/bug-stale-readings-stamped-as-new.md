# Readings that were under way in a dead spot were stamped as new

**Found by** a model testing the clients from outside: `stale-readings-outlive-dead-spot`. After 3 s without a packet, 15 readings of 1 to 3.3 s of age got new stamps, with a `stale_after` of 200 ms.

**Cause.** Only the publisher judged ages, and it cannot take back the 16 frames that its connection has.

| Option | Verdict |
|---|---|
| Give up the tunnel once a frame in it is stale | It ends the client's subscriptions, and does nothing for a paused node. |
| The node leaves the message out, as for the bridge | If its answer is lost, the publisher gives a receipt for a message that was not saved. |
| Each frame says when it was sent, and the node refuses a late message for the time being | Taken. The publisher opens its session again, and drops and counts the message itself. |

A limit for each message was turned down too. The oldest of a backlog is always nearly stale, so each new connection would be refused. The time of sending is taken anew for each try, so a leap of the nodes' time costs no message.

**Tests.** `python/tests/stale_test.py` failed before. `Outbox.WhatWasResentInVain...` was written after the fix. In the find, the oldest reading is now 114 ms old.

| Elsewhere | Result |
|---|---|
| A paused or swamped node, and TCP | The same check covers them. |
| A message that was resent at a takeover never went stale | It does, once a later connection is open. |
| `stale_after` began only after a wait for room | It begins at the call. This has no test. |
| Ports that the client tags | They are as before, since a tag shows its age. |

**Cost.** A `Publish` has 8 bytes more. A refusal holds up the publisher's messages to that shard for 100 ms, so no shorter delay is refused. A stamp may be late by twice `stale_after`, and by the doubt of the client's clock.
