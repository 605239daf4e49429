# The bridge lost, doubled or reordered what it held from a broken connection

**Found by** a model testing the [fix that made it hold them](bug-mqtt-broker-loses-in-flight.md) from outside.

| Find | Cause | Fix |
|---|---|---|
| `wire-equal-charges-hide-lost-ones`: 20 of 40 booked | A restored broker gave the lost identifiers to new, equal messages, which passed for resends. | A resend must have DUP. |
| `wire-second-break-drops-held-charges`, `wire-held-readings-overtaken-at-qos0` | Held messages stood beside the queue, and only some arrivals released them. | One queue, `Lineup`, outlasts the connections. A resend takes its held message's place. |
| `wire-lost-answer-drops-held-charges`: 199 of 200 lost | A session that only the marker showed to be new was counted as a gap, and otherwise trusted. | It is forgotten, unless it has resent something. |
| `wire-held-copy-saved-twice` | Copies were told apart after the connection's memory of them was cleared. | They are judged as it ends. |
| `wire-clean-stop-drops-held-charges` | A stop did not look at them. | It waits for them, or saves them with bookmarks if the broker is away. |
| `wire-pause-expires-fresh-readings`: 20 of 20 dropped | All that came during a pause was dated from its start. | The bridge connects again, and the broker judges their age. The kernel gives only the latest time of arrival. |

## What failed

My first version merged held messages and resends once, at the start of a connection, and passed every test and every find. Under load, 52 clean stops of the broker then saved 14,567 messages twice, out of 4,650.
I had taken it that a broker resends all at once. With a backlog it waits for acknowledgements, so a message is now lost only once a later one has come. The same version saved all that it held at a stop, and doubled 3,517.

A model that tested the fix found four more faults.

| Find | Fault | Repair |
|---|---|---|
| `fixa-stop-doubles-large-messages` | A stop saved more than the 16 MiB of a round. | Bytes count too. |
| `fixa-stop-amid-resends-doubles` | It saved resends of an earlier bridge's round, whose bookmarked message had not yet come. | Those go to the file. Only the finder's script tests this. |
| `fixa-stop-beside-silent-broker-loses-held` | A silent broker outlasted the stop's 3 s. | After a stop it gets 700 ms. |
| `fixa-pause-hangup-loses-qos0` | Half a second passed before the new connection after a pause. | It is made at once, and [now before the old one ends](bug-mqtt-hangup-loses-qos0.md). |

One device, 45 s, on a badly overloaded host:

| Faults | Port | Confirmed | Lost | Twice |
|---|---|---|---|---|
| 36 cuts, stops and kills of the bridge, pauses of the node and stops of the broker | Stamped | 4,861 | 0 | 0 |
| 35 of the same | Tagged | 5,369 | 0 | 0 |
| 52 kills of the broker, before | Stamped | 5,140 | 15 | 0 |
| 45 kills of the broker | Stamped | 4,713 | 3 | 8 |

**Cost.** Those 8. A killed broker may have stored a message as unsent, and resends it without DUP. That is exactly what a new, equal message looks like, and a double is better than a loss.

**Tests.** `Lineup.*`, `tests/mqtt/odd_brokers_test.py` and `BridgeFaults.AfterAPauseOnlyWhatHasExpiredIsLeftOut`. All but the first, whose class is new, failed before.
