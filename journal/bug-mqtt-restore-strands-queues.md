# A restore hid the broker queues that were made since the backup

**Found by** a model testing the connectors from outside (`restore-strands-brokers-queues`). Half of the readings that the broker confirmed during an outage were never saved, and their session stayed subscribed for good.

**Cause.** MQTT cannot list sessions. Only the shards kept the list of queues, and a restore took that back in time.

**Fix.** The broker keeps the list too, in a retained message (`BrokerList`). The bridge reads it before it reads any queue, and writes it before a queue subscribes. A mark that it sends through the topic shows that there is no list, which silence would not.
It never writes before it has read, and takes only names of its own form, since it erases what it drains.

**First attempt.** It listed new queues at once. An edit that was undone while a shard was down then looked half drained, and the renaming waited for that shard. An existing test showed this. Heirs are now listed only once every shard has them.

**Cost.** One more session, `ID-list`, which is empty, and a few round trips at each start. A broker that lets the bridge write that topic but not read it costs 10 s for each try. One that refuses the list is served as before, with a line in the log.
A queue that was drained into the original after the backup still counts as a gap, since the restored federation lacks what it held.

**Tests.** `BridgeQueues.QueuesThatWereMadeSinceABackupAreDrainedAfterItsRestore` failed before. `TheBrokersListCannotMakeItEraseAnotherClientsSession` guards the names.
`ABrokerThatNamesSessionsByTheLoginLosesNothingToASpare` waited for the second probe to break the bridge's connection. The first probe now finds the list's session, so the test demands that no connection breaks.

## A silent broker made the bridge skip the list

**Found by** a model testing this fix from outside (`silent-broker-after-restore-drops-backlog`). The broker was paused for 15 s as the bridge started after a restore, and the first 11 or 12 of 400 confirmed readings counted as `repeated`.

**Cause.** `share_list` swallowed its timeout, so the bridge's own queue was read ahead of the listed ones. A cut of the list's connection was worse: it passed for a broker that keeps no list, and the listed queues stayed unread.

**Fix.** Every queue, former or current, calls `require_list` between its first connection and its first subscription, and then asks again whether it may be read. If not, it drops that connection and waits. A failed try counts only if the broker was in reach: it had accepted the list's connection, or answers a ping on the queue's.
The bridge goes on without a list after a refusal, or after three such tries.

**Not taken.** To ask again only after subscribing would put new messages into a queue that the list may show to be half drained. To wait for good would stop every bridge whose broker refuses by hanging up, or lets it write the topic but not read it. The bridge cannot tell those from three cuts or three delays of 10 s in a row, so it treats these as a refusal too, and says so. The last section undoes that choice.

**Cost.** With a broker that lets it write the topic but not read it, the incoming routes start after 30 s, and no longer after 10 s.

**Tests.** Both `test_the_list_is_awaited_...` in `tests/mqtt/slow_broker_test.py` failed before. The finder's script now saves 400 of 400.

## The regression: the wait for the list let an expired reading in

**Found by** a model testing that fix from outside (`list-wait-saves-expired-reading`). The broker let the bridge write the list but not read it, and the keepalive was 10 s. A reading with an expiry of 3 s was stamped as new after 34 s.

**Cause.** The queue's first connection lay unread during `require_list`. Mosquitto had sent it a message in its last second, and so with no expiry, and then hung up for the keepalive. The bridge saves what it has read from a broken connection, since the broker may have lost it.

**Fix.** If that wait took a second or more, the bridge drops the connection unread and dials again, so the broker judges every message anew. A connection that made a new session is kept. It has no messages, and only it shows that the broker had forgotten the queue.

**Not taken.** Pings during the wait would keep the connection, but the message would be just as old.

**Cost.** One more connection after such a wait. Messages at QoS 0 that came during it are dropped, as they are while the bridge is away.

**Test.** `test_what_expires_during_the_wait_for_the_list_is_not_saved` in `tests/mqtt/slow_broker_test.py`.

## Three cuts passed for a refusal

Three cuts of the list's connection after a restore left ten confirmed readings unread for good. No number of tries is safe, since a broker that refuses by hanging up looks just like a bad line.

**Fix.** The bridge infers nothing. `share_list` throws like any other call to the broker, so its leg says why and tries again, for ever. A site whose broker keeps no list says `keeps_list = false`. The count of tries, the witness's ping and the second dial of the last two sections are gone, because the list now comes before a queue's first connection.

Reading the code for narrower cases gave three more, which the same rule ends:

- A failed *write* was only logged, so an heir could subscribe though it was on no list. The loss would have come at a later restore.
- An outright refusal was believed, though a broker's rules may be wrong for a minute, just as it is rebuilt beside a restored cluster.
- A broker that forgot everything while the bridge ran got the queues again, but not the list.

| Option | Verdict |
|---|---|
| Go on by itself if the broker's greeting says that it retains nothing | That is no guess, but the site would still not know that a restore can lose readings. The bridge sends no retained message to such a broker, and names the setting. |
| Read the list again at each connection | It would also mend a forgotten list. But a bridge that has been replaced would learn its successor's queues, and drain them. |
| Demand the setting from a broker that names sessions by the login | A reading on the list's connection proves that there is one session, so no queue can be hidden. |

**Cost.** A site whose broker refuses the list must add a line to its file. Two tests whose rules denied all of `tagwarden/` to test the end mark now allow the list, and the scripted broker's file has the line.

**Tests.** `test_no_number_of_cuts_...` and `test_no_queue_subscribes_before_...` in `tests/mqtt/slow_broker_test.py`, and `BridgeQueues.ABrokerThatKeepsNoList...` and `...HasForgottenEverything...`.
