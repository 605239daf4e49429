# What Mosquitto had sent to a frozen bridge died with it

**Found by** a model testing the connectors from outside (`broker-dies-with-frozen-bridge`). With the advised settings, 50 of 50 confirmed charges were lost a second after the last.

**Cause.** Mosquitto saves when it queues a message, and not when it sends one at once. The [bridge made it save](bug-mqtt-broker-loses-in-flight.md), but only while it ran and could be heard.

**Fix.** The bridge keeps a spare session with the same subscriptions, offline. Each message is queued for that, so Mosquitto saves at once, whatever the bridge does. Two spares take turns and start afresh, so neither grows.

| Tried, with a frozen bridge | Lost of 50 | Verdict |
|---|---|---|
| Nothing | 50 | |
| `max_inflight_bytes 1` in the broker | 0 | It hung up on a device that had several messages under way at QoS 2. |
| An offline session | 0 | Taken. |
| The same, with `use_username_as_clientid` | 50, with no crash | To start the spare afresh erased the bridge's own session. So a name that was never used is tried first. If that has a session, there is no spare. |

Under load, a frozen bridge and its broker were killed together 35 times before, for 470 lost of 6,982, and 29 times after, for 13 of 5,845.

**Cost.** Any broker holds up to two seconds of traffic again, or two keepalives of light traffic, and for four keepalives all that comes while the bridge is down. Under load it gets one more connection a second.
It must admit the further client ids. Mosquitto now saves for each message, and not for each of the bridge's round trips.

## What cannot be mended

Those 13 (`broker-confirms-before-saving`). Mosquitto confirms a message before it saves, and may be killed between the two before the bridge has read it. Nothing but the device then knows of the message.
Nor can it be reported: the restored broker is, byte for byte, one that never got it, and it gives its packet identifier to the next. To call each restart of the broker a gap would say nothing.

**A slip in the probe.** It asked for a short expiry, and took that back once it had found the bridge's own session. A stop between the two left that session to expire, and 100 of 100 confirmed readings were lost (`fixe-stopped-probe-expires-bridge-session`, found by a model testing the fix).
It now asks for a session that never expires, and shortens only one that was new. That costs one more connection for each probe, and a probe that is cut short can leave an empty session with no subscriptions on the broker. `test_a_probe_that_is_cut_short_...` failed before.

**Tests.** `BridgeFaults.WhatWasSentToAFrozenBridgeOutlivesTheBrokerAndTheBridge` failed before. `ABrokerThatNamesSessionsByTheLoginLosesNothingToASpare` guards the last row.
