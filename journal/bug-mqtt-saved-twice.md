# The bridge saved messages twice

**Found by** a model testing the connectors from outside: `connectors-clean-stop-books-twice`, `connectors-node-outage-books-twice`, `connectors-change-books-twice`, `connectors-stop-in-outage-books-twice`,
`connectors-k11-bridge-crash-books-twice`.

A clean stop booked up to 3,639 of 5,000 twice, and a node's outage up to 16,859 of 20,000. A change, a stop during an outage and a crash each repeated the last burst.

## Cause

An acknowledgement that was sent passed for one that the broker had read, and nothing recorded which of the broker's messages were saved. Mosquitto 2.0.11 makes it large: after the first acknowledgement it keeps to no window,
and with the advised settings it rewrites its whole file for each one that it reads.

## Fix

Messages are saved in rounds of 256. A round begins only once the broker has answered a ping that stood behind the last round's acknowledgements. With each message its port saves a *bookmark*, in the same record as the session's count:
the round, the packet identifier and a hash. On a new connection, if a port's bookmarked message comes again with DUP set, it and that port's resends before it are passed over. When traffic pauses, the round is closed by a bookmark of its own.
A change carries the bookmarks with the counts.

| Option | Verdict |
|---|---|
| Stay on libmosquitto, with small bursts and a ping | It queues each acknowledgement as it reads, and the ping's answer stands behind the broker's flood. So to read the answer is to take the whole backlog as one burst. It also hides DUP and the reasons of UNSUBACK. |
| Another library | Debian 12's others for C and C++, Paho's, also acknowledge by themselves. |
| A codec of our own, on Asio | Chosen: 270 lines, and fuzzed. The pinger that wrote past the library is gone. |
| Hashes alone | They drop a new message that equals the last. |
| A list of the round's messages, committed before them | One more commit a round, and a note with a home of its own. A bookmark is atomic with its message, on any shard. The list would survive the expiry of the last saved message, which a bookmark does not. |
| A file beside the bridge | A sync a round, and lost with its host. |

## Cost

A stored field, and a third kind of mark on a published item. A field of its own made every item a byte longer, which the tests of how much a stopped shard takes noticed. A backlog is taken only as fast as the broker reads acknowledgements. A message waits for two more round trips to the broker, and its save, unless it is at QoS 0.
A start after a crash waits up to 250 ms for resends.

## Left

A device's own resend looks like a second message. A broker that renumbers its resends, as RabbitMQ may, repeats up to a round. One that gives a freed identifier to the very next message could have an equal successor taken for a resend,
if the bridge dies after its acknowledgement was read and before the next bookmark is saved.

**Tests.** `tests/mqtt/faults_test.cpp`, whose first four failed before, and `src/mqtt/repeats_test.cpp`.
