# The MQTT bridge

## Acknowledging only what is saved

This was the first design. [The bridge now speaks MQTT itself](bug-mqtt-saved-twice.md).

libmosquitto 2.0.11 has no manual acknowledgement. In `lib/handle_publish.c` it makes the PUBACK of a QoS 1 message *before* it calls the message callback, so blocking in the callback until the message is
saved, the obvious design, protects nothing in a plain loop. (Later source calls back first, but that would still be one commit for each message.)

`packet__queue` writes at once only if the client is not marked as threaded. So the bridge marks it, never starts the library's thread, and calls read and write itself: read a burst, wait until it is saved, write.
A burst shares one commit. The library's pings wait too, so a long outage of the federation ended the connection, and what was under way was saved twice. Meanwhile a second thread now writes pings straight to the socket. The test pauses the node and reads the broker's own log for PUBACKs, then kills both.
Without the mark it fails: the broker had 24 acknowledgements, and messages were lost.

QoS 2 would not give exactly once: the library keeps its half of that handshake in memory. Packet ids cannot tell a repeat either, since they are reused and the library hides the DUP flag.
A tag chosen by the device can, so that is the way to exactly once. The bridge compares it with the port's progress itself, because a refusal by the node costs a reconnection.

A node's refusal ends the bridge with the message unacknowledged. Skipping it would let a wrong certificate drain the broker's queue into nothing.

## Whose clock

The bridge rejected tags over a day ahead of its own clock. One that was an hour ahead passed, and the right ones after it were dropped as repeats; with its own clock two days behind, it dropped them all.
It now keeps the node's word on the latest tag, and asks again before it rejects one. Behind a progress that is itself past that limit nothing is a repeat, so the bridge exits with the message unacknowledged.

## A broker that is killed

Mosquitto 2.0.11, one device that waits for each confirmation, the subscriber away, on a loaded machine:

| Settings | Killed | Kept | Messages a second |
|---|---|---|---|
| `persistence true` alone | 100 ms after the last | 0 of 100 | 12,900 |
| Saving at each change | 100 ms after the last | 100 of 100 in three runs; 5,000 of 5,000 | 120-660 |
| The same | At once | 99 of 100 in five runs | 140-1,700 |

It confirms before it saves, and I found no setting for that. A forgotten session went unreported unless the bridge had saved a message before, so its first subscription now saves an empty promise.
A broker that goes back to an older state of the session is not noticed. A marker on a topic of the bridge's own would need rights that sites have not granted, and would miss a loss after the marker.

## Events that are too large

One such event ended the bridge at every start. Dropping it breaks "at least once", and holding its route fills the shard's quota, so it goes to a synced file and the route goes on.
With `max_packet_size` the limit is known ahead. With `message_size_limit` Mosquitto refuses the message, and then often hangs up. My first version lost the refusal with the connection, passed its test once by luck, and in the next run resent for ever.
Now answers outlive the connection, and after a break the rest of the burst goes one at a time.

## Commands

"Never again" and "never lost" cannot both hold without the device's help, so there are two kinds of route. Commands go at QoS 0, from a subscription that starts at the present, on a connection that is never
resumed: nothing has a copy to resend. Events go at QoS 1 from a durable subscriber. A command's deadline is required, since no default is safe for both a brake and a gate.

## Speed

`tests/mqtt/rates.py`, single runs with logs in memory on a loaded machine, in messages a second:

| Change | Small, in | Small commands | Small events |
|---|---|---|---|
| Bursts, a segment for each packet | 90,000 | 72,000 | 29,000 |
| `TCP_CORK` around each write (1f7b9c0) | 105,000 | 67,000 | 33,000 |

Small events are the worst gap, and I did not close it. I guessed at the library's window of 20 unconfirmed messages, but a window of 1,024 gave 21,000 against 20,000 (on busier cores). Sleeping 200 µs
so that confirmations gather halved the CPU of both sides and was slower, at 17,000-19,000. I kept neither. The broker alone used 2.0 s of CPU in a run of 2.9 s, so about 30,000 is its limit there.

Large messages are bound by JSON, at about 100-200 MB/s. The `encoded` and `raw` formats avoid it: 256 KiB commands went from 635 to 2,027 a second, and events from 405 to 800. Inbound is unclear: 591 and 527 in one run, 286 and 562 in another.
