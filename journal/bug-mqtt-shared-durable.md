# Two routes of one durable subscriber lost events

**Found by** a model testing the connectors from outside (`two-routes-of-one-durable-lose-events`). After a clean restart the slower route lacked 256 events or more.

**Cause.** Each route subscribed and acknowledged by itself, and a subscriber has one place, which is the furthest acknowledged.

**Fix.** Such routes share a subscription and a connection. A burst has each event once for each route, and is acknowledged when the broker has all of it. To refuse the file would have stopped bridges that can be served rightly.

**Cost.** They go at the pace of the slowest. The find's script waits for one route to finish far ahead of the other, so it was rerun with the stop after 1,000 events.

**Test.** `OutgoingFaults.AnEventIsAcknowledgedOnlyOnceEachRouteOfItsSubscriberHasSentIt`, which failed before.
