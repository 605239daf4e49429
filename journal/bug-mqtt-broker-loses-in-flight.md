# A killed Mosquitto lost all that was in flight

**Found by** a model testing the connectors from outside (`connectors-broker-kill-loses-in-flight`). With the advised settings and a node out, 499 of 500 confirmed messages died with the broker, 3 s after the last.

**Cause.** Mosquitto counts a message as a change only if it is queued. One that goes straight out stays in its memory, and the bridge, waiting for the node, neither read nor acknowledged it.

**Fix.** A thread of the bridge always reads, and after anything new it ends a subscription that does not exist, which Mosquitto counts. It pings only after the answer, since over TLS two packets that come together are both answered before the save.
A message is saved only once the broker has stored it, so that a killed broker cannot give its packet identifier to another.

That wait would have opened a new loss: a message that the bridge has read and the broker never stored, which the old bridge saved at once. So what was read on a broken connection is kept, and saved unless the next connection brings it.
If the session is gone, that holds for all of it.
My first version waited for a new message at QoS 1, or for a pause. A model that tested it kept both away with steady traffic at QoS 0, and a clean stop then lost 99 of 100 (`fix7-bridge-holds-strays-behind-qos0`).
They are now saved at once if the session is gone, and otherwise as soon as no resend waits. `WhatItHasReadDoesNotWaitBehindMessagesAtQosZero` failed before that.

To hang up during an outage would make later messages count, but not those that were already out. A timed save has a window of its period.

**Left.** What dies with the broker before the bridge has read it leaves no trace. With a frozen bridge that was a whole window, [until later](bug-mqtt-broker-dies-with-frozen-bridge.md). What it has read while still subscribing, or holds when it is itself ended, is lost too.

One device sent about 330 a second for 30 s, on a badly overloaded host, with a fault every half second. Nothing was saved twice in these or four longer runs.

| Faults | Lost |
|---|---|
| 21 kills and stops of the bridge, 13 kills of the node, 10 stops of the broker | 0 of 9,932 |
| 56 kills of the broker | 8 of 8,874 |
| 19 kills of the broker among 30 of the bridge | 79 of 9,667 |

**Tests.** `BridgeFaults.WhatIsInFlightDuringAnOutageOutlivesTheBrokerAndTheBridge` failed before. `WhatItHasReadOutlivesABrokerThatKeepsNothing` and `Lineup.*` guard the second part, which was [rebuilt](bug-mqtt-held-messages-lost.md).
