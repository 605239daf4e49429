# The bridge takes identity from the device, and keeps a queue for each shard

## The problem

Five scripts showed bugs that narrow fixes could not end. Two came from guessing repeats by packet identifiers: [a renumbered resend](bug-mqtt-renumbered-resends.md) was saved twice, and [an equal message under a recurring identifier](bug-mqtt-identifiers-wrap.md) was lost.
Two came from [one session for all shards](bug-mqtt-deadlock-at-quota.md): with a node dead, a sound one booked 1 of 10. In the fifth, [a restart dropped 100 of 100 booked commands](bug-mqtt-booked-command.md).
Besides, one refused event ended the bridge with its brake commands, and a bridge whose `[[in]]` filter took its own `[[out]]` topic booked one charge about 100 times in 5 s.

## Identity

A resend and a new, equal message can be the same bytes, so every rule without the device's help loses one or doubles the other.

| Option | Verdict |
|---|---|
| Ask for identity only before `complete` federates | The other routes would silently begin to double up to 256 messages at each break. |
| Every route names tags, an `id` or `at_least_once` | Taken. It costs users one line for each route. |
| Keep the highest id | A device that boots and counts from 1 would lose all its messages. |
| Hash the id's field alone | The same, for a device that boots within 256 messages. With the whole payload, any other field that differs saves it. |
| Keep a shard's last 65,536 hashes | My first plan, since it needs nothing from the bridge. On a quiet shard it acts like the highest id. |
| Keep each port's last 256, and those that the broker may resend | Taken. Each message says how many of the port's oldest hashes are pinned. The bridge pins all that are there when it connects, and any that it saves without an acknowledgement. |

The shard judges, and not the bridge, so the verdict and the message share a commit.
Copies by overlapping subscriptions were guessed too, by subscription identifiers. The bridge now leaves out a filter that another covers, and ends an earlier file's. What still overlaps is told by its id.

`Lineup` no longer waits for resends or matches them by packet. It keeps what a broken connection brought, and saves it unless an equal identified message has come first.

## Queues

| Option | Verdict |
|---|---|
| Name a queue by its shard's number | A change renumbers shards, and two that swap ports would each wait for the other's queue to be drained. |
| Each queue takes the bank's wildcard, and passes over the others' messages | Traffic grows with the number of shards, and after a move the new shard's queue has already passed over the backlog. |
| Name it by its topics | Taken. A change, an edited file and the upgrade are then one case: a queue that is listed and no longer used. A single queue keeps the name `ID-in`, so it is never drained. |

A named publisher needs its session's [home](session-homes.md) to begin, which may be the dead shard. Nameless ones would not shut an earlier bridge out, and a name for each shard would need new certificates.
So the bridge opens its one name on each shard as if that were the home.

The design also meant to delete the sending ahead of tagged messages. That would have brought back the [deadlock with a full shard](bug-mqtt-deadlock-at-quota.md), which lies within one shard. It stays, and guesses nothing.

## Refusals

Any answer of the broker may change with its settings, so none ends the bridge, unless every route is refused before any has begun. A refused subscription is asked for again on the same connection, which goes on serving the others.
A command route that reads a tagged port is refused, as is an echo. With a federate in between, 100 of 100 booked commands outlived the restart.

## Evidence and cost

Six ports on three shards were fed through an upgrade from ddfbb37, and then through 79 cuts, stops and kills of the bridge and kills and pauses of nodes, in two runs on a busy host.

| Ports | Messages for each | Lost | Twice |
|---|---|---|---|
| Three with an id, and two tagged | 23,979, all in order | 0 | 0 |
| One with `at_least_once` | 23,979 | 0 | 142 |

One run counted a gap that was none: a shard had not heard that the old queue was drained. To strike a queue off before it is removed would leave it on the broker for good after a crash, so the message now says that there *may* be a gap.

Each shard costs a connection and three threads, and each port with ids 6 KiB in every checkpoint. A bank on several shards needs a subscription for each member, and Mosquitto syncs after each packet.
With 3,000 members the bridge was ready after 4.2 and 6.1 s, and with eight filters in a packet after 1.3 and 0.8 s.

## What no bridge can end

- **A broker that confirms before it saves.** Once it has crashed between the two, it is byte for byte a broker that never got the message, and the bridge has read nothing. Only the device can send it again, which ids make safe. [The measurements](bug-mqtt-broker-dies-with-frozen-bridge.md#what-cannot-be-mended).
- **A command that is held up after it was sent.** Whichever packet releases it, the bridge has sent that in time, and the line may then hold it for any time. [Only the device sees the delay](bug-mqtt-held-command.md).

## Silence proves nothing

The first version had two clocks, since MQTT cannot ask whether a queue is empty or its resends are over. It also ignored format 3's bookmarks. All three gave wrong answers.

| Rule | Shown wrong by | Now |
|---|---|---|
| A former queue is empty after 1 s of answered pings. | A broker that began to deliver after 3 s: 100 of 100 were erased. | The bridge sends an end mark through the queue, and removes it once that is back. |
| Resends are over once a connection is 5 s old and idle. | A pause of 6 s among the resends: 990 of 1,000 were saved twice. So were resends that came 8 s behind newer messages. | Ids stay pinned for 65,536 messages. |
| The upgrade asks for a clean stop of the old bridge. | A killed one doubled its last round, and could not be run again on the new nodes. | `bookmarks.cpp` passes over a port's resends up to its bookmarked message. |

To keep a former queue listed and read for good would need no right to publish. But its heirs must begin at some time, and a late message would then be out of order, which on a tagged port means lost. Each edit would also cost a connection for good.
MQTT promises order only within a topic, so the mark relies on one queue for each session. A mark on each of the queue's own topics would reach every other subscriber.

Pins that last so long would take a rebooted device's messages for repeats. So a message with no resend flag is compared with them only until 5 s after the first new one.
That clock begins with a delivery, which a slow broker cannot bring about, and matters only for unmarked copies that a broker lets newer messages pass.

Bookmarks serve only routes with an `id`, where equal bytes are the same message. So they need none of format 3's rounds, and no record that they are spent: one lapses once its port has 256 ids.

**Tests.** `BridgeQueues.*`, `KnownIdsTest.*`, `LineupTest.*`, `Bridge.RefusesRoutesThatCouldGiveAWrongAnswer`, `Bridge.CommandsGoOnWhileTheBrokerRefusesEvents`, `BridgedFolders.*`, `tests/mqtt/slow_broker_test.py` and `tests/mqtt/odd_brokers_test.py`. No broker but Mosquitto and the scripted one was run.

## An edit that is undone during its drain

A queue's name follows from its routes, so undoing an edit gave the old queue its name back. It then counted as current, and was read after its own heir. A tester's tagged port dropped 19,744 of 20,100 messages as behind its progress, with clean stops only.

| Option | Verdict |
|---|---|
| Refuse, and ask for the edited routes until the drain has ended | A `change` that has moved the ports back leaves no way to comply. |
| Drain the old queue, then its heir, and then use the name again | The list must be saved between the two drains, from another thread, on a shard that may be down. |
| Start the legs again with other names for all queues | Taken. The saved list is oldest first, so a name in use that has a later, overlapping queue is a former one. The next start drains back to the usual names. |

The test may also fire for a wildcard's queue that was only a neighbour, which costs one needless drain.

That left one hole, since a bridge goes by the first list that it can read. If the queue's own shard was down during the edit, and the only shard that saved the edit's list is down at the undo, the old queue is read as a current one while its heir holds older messages. A test showed it: messages 11 to 15 were booked before 6 to 10.

| Option | Verdict |
|---|---|
| Read no queue until every shard's list is known | One dead shard would hold up all others at each start, which the queues were made to end. |
| Mark a former queue at the broker, by a subscription or the lack of one | MQTT can ask about a subscription only by ending it. A missing mark also means that the broker forgot the session, and those two cases want opposite things: to subscribe at once, and not to. |
| **Hand no topic over until every shard has saved the new list** | Chosen. Any list that a later bridge finds then names the heir. Meanwhile the old queue keeps its subscriptions and is read. The price is that topics which an edit adds wait for a dead shard. |
