# Resends under new identifiers are saved twice

**Found by** a model testing the connectors from outside (`renumbered-resend-saved-twice`). No bridge can mend it alone, so [routes now name an id](mqtt-identity-and-queues.md).

**Cause.** A [bookmark](bug-mqtt-saved-twice.md) knows a resend by its packet identifier. RabbitMQ gives it a new one, so up to its window is saved twice on a stamped port.

## Why no fix exists

Take a device that always sends 5, and a bridge that has saved a 5 and written its acknowledgement. The connection then breaks.

| | The acknowledgement | The device | The next connection brings | Right count |
|---|---|---|---|---|
| A | Is lost | Sends no more | One 5, with DUP and a new identifier | 1 |
| B | Arrives | Sends a second 5, which the broker passes on into the broken connection | The same | 2 |

The bridge reads the same bytes in both, and has saved the same. The broker is left in the same state too: one unacknowledged 5. So no later question tells them apart, whatever the bridge stores.
Any bridge gives both the same count, which doubles in A or loses in B. It must acknowledge at some time, or the broker's window fills, and MQTT confirms no acknowledgement, so the break can always fall there.
The bridge doubles, since the other loses a confirmed message.

| Idea | Why it fails |
|---|---|
| Go by content | That loses in B. To do so only where content has always differed loses the first message that does not. |
| A window of one | B needs only one message under way. It would cut the doubles to one, at a round trip and a commit for each message. |
| A ping behind each acknowledgement | It does that. Its answer is lost in both. |
| QoS 2 | A message comes at no higher QoS than its device gave it, and its handshake rests on the same identifiers. |
| A second session that counts and never acknowledges | It is sent only one window. To start it afresh needs a common place in both sessions' order, and MQTT orders only one publisher's messages on one topic. |
| Exit when in doubt | B is ordinary on a broker that keeps identifiers, where the bridge is right to save. One connection does not show which kind of broker it has. |

Only a tag or an id from the device tells A from B. A port with `tags = "client"` has no doubles on such a broker.

**Test.** `test_each_is_saved_once_however_the_broker_numbers_its_resends` is history A, with an id.
