# The bridge dropped good messages, missed a gap, and stamped expired readings

All were found by models testing the connectors from outside. Each test is in `tests/mqtt/faults_test.cpp` unless it is named in full, and failed before.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `connectors-expiry-drops-tagged-messages`: about 180 confirmed charges counted as `repeated` | When a message expires, Mosquitto lets a new one pass those that wait beyond the window. Its tag then puts them all behind the progress. | A bridge with a tagged port asks for a window of 65,535, and always reads. | `TaggedMessagesDoNotWaitWhereOthersCanOvertakeThem` |
| Dropped messages were kept nowhere | | They go to a synced file before their acknowledgement. | `WhatIsDroppedIsKeptInAFile` |
| `connectors-largest-f32-dropped` | The double was compared with the limit before it was rounded. | Only what rounds to infinity is refused. | `Json.TakesTheLargestFloatInItsShortestSpelling` |
| `connectors-gap-not-reported` | A try whose answer was lost made a new session, which the next try found present. | The session has a marker subscription, which the bridge ends and renews: the answer says whether it was there. | `AGapIsReportedThoughALostTryHasLeftANewSession` |
| `connectors-expiry-does-not-bound-age`: 200 of 200 | The broker applies expiry only until it sends. | Expiry counts from when the socket was last seen empty, so a pause counts too. It is checked after a node has answered a question. | `AReadingThatExpiresDuringAnOutageIsNotStamped` |
| `links-command-expiry-follows-node-time` | `expires_unix_ms` came from the tag, and the nodes' time may be far ahead of the wall clock. | It is the earlier of that and the bridge's clock plus what is left. | `ACommandExpiresByTheWallClockThoughTheNodesAreAhead` |
| `links-long-key-holds-event-route` | The id was the file's name. | A long one is hashed. | `AnOversizedEventWithALongIdIsKept` |
| `links-bridge-accepts-wrong-certificate` | libmosquitto matched wildcards and the CN against an address. | OpenSSL checks the name. | `ACertificateMustHaveTheBrokersAddress` |

## Choices

The wide window is only for tagged ports, since whatever is in it is in the broker's memory alone while the bridge is frozen. A second session for tagged routes fails as soon as one of its own devices uses expiry.

A file that cannot be written does not hold the bridge up, unlike for events: one device's nonsense would stop all the others.

Two markers in turn would avoid a false gap after a cut between the end and the renewal, but then a cut can hide a true one.

## Left

`links-takeover-drops-tagged-messages` was [mended later](bug-mqtt-takeover-drops-tagged-messages.md). It then still showed, though its messages are now in the file. After a takeover RabbitMQ sends newer messages before its resends, which MQTT forbids. I held a connection's first round for 250 ms and sorted it by tag.
Against the mock of that broker 207 of 3,280 were still dropped: its window of ten is full of newer ones, so the older come only once those are acknowledged, and so saved. I took the sort out again. To connect, hang up cleanly and connect again might mend the real broker's order; I did not try it.

Past 65,535 waiting messages a tagged one can still be overtaken, and is then only in the file. An outage that begins between the node's answer and the save lets one round of expired readings through. To close that, the shard [now checks](bug-mqtt-expired-on-its-way.md) a "not after" with each message.
