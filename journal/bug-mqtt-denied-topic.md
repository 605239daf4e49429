# One denied topic cost a whole bank its commands

**Found by** a model testing the connectors from outside (`denied-topic-stops-other-devices`). The broker's rules lacked `brake/1`. Of 100 commands each, `brake/0` got 10 and `brake/2` none, and lost ones counted as `sent`.

**Cause.** With the advised settings, Mosquitto hangs up at a denied message, also at QoS 0. The bridge rested 500 ms, and met the same topic in its next burst.

**Fix.** A pong clears the topics that were written before it (`TopicTrials`). Those that a lost connection leaves in doubt go last in their burst, one by one, each with a ping. One that then ends the connection is named, and left out for a time that doubles from 0.5 s to 32 s.
Its commands count as `rejected`, and the bridge connects again at once. The two sound topics now get 100 and 98.

**Not taken.** A command at QoS 1 would get a plain answer, but the broker could then queue it for a device, or send it twice.

**Cost.** A round trip after a burst with a new topic, and one for each topic in doubt after a lost connection. Each new try of a denied topic costs the commands that fall within one reconnection. Two outages in a row can leave a sound topic out for 0.5 s.

**Test.** `OutgoingFaults.ATopicThatTheBrokerDeniesKeepsNoOtherMembersCommandsBack`, which failed before.

## The regression: a broker's restart cost a bank its brakes

**Found by** a model testing this fix from outside (`broker-restart-drops-banks-brakes`). No topic was denied, the broker was 2 ms away, and the deadline was 100 ms. After a restart of the broker, five commands reached 31, 64, 91, 120 and 154 of 200 machines.

**Cause.** A burst has no pong until the next one comes. So any lost connection put all its topics in doubt, and each then took a round trip of its own.

**Fix.** A topic that the broker has taken before only becomes new again at a loss, and new topics are written together. Those in doubt, as after a cut during that trial, go in groups of 1, 2, 4 and so on. Only one that was tried alone is left out.

**Not taken.** Undoing the first fix would bring its bug back. A ping while idle would not help a broker that restarts under load.

**Cost.** After a cut during a trial, 200 topics take 8 round trips, once. Finding a denied topic in a large bank takes a few more bursts, each of which loses the commands behind it. One that is denied after it was allowed takes one more reconnection.

**Tests.** `TopicTrials.AnOutageMakesNoSuspectOfATopicThatTheBrokerHasTaken` and `OnlyATopicThatWasTriedAloneIsLeftOut`. No test counts the groups' round trips.

## A denied event held up its whole bank

The same model found it (`denied-event-holds-up-its-bank`). Nothing was lost, but a machine that the rules allowed got only its first event.

**Cause.** The bridge took the denial for a refused connection, and sent the same event first on the next one.

**Fix.** The denial settles that event, and its topic's later ones are passed over (`DeniedTopics`). Nothing is acknowledged meanwhile, so they stay with the durable subscriber. Once a trial gets through, the bridge subscribes again. It skips what went ahead, by a hash of the topic, the id and the payload, which it also saves in a file (`SentAhead`).

| Not taken | Why not |
|---|---|
| Send ahead with no record. | Each restart would repeat every event since the denial, however old. |
| Keep the denied events in a file, and acknowledge. | Confirmed events would rest on one disk. |
| Save the last tag of each topic, which needs no limit. | After a change or a restore, other events may have the same tags, and would be skipped. |

**Cost.** While a topic is denied, there is a sync for each burst, a reconnection to Mosquitto each second, and up to 64 MiB of memory. After 1,048,576 events the route waits as it used to. A bridge that lacks the file repeats what went ahead. The shards keep all events since the denial, as before, but the standstill no longer draws attention to that.

**Tests.** The three `DeniedEvents.*`. In one run on three nodes, about five of 20 topics were denied through a kill of the bridge, a failover, an `apply --stop`, a restart and three edits of the rules. Each topic got its 2,500 events in order, and 61 came twice in all. No test reaches the limit or the removal of the file.

## The regression: allowing a topic stopped the route while a shard was down

**Found by** a model testing that fix from outside (`allowing-a-topic-stalls-route`). One of three nodes was down as the rules were mended, and no member got another event until it was back. Nothing was lost.

**Cause.** To read again, the bridge made a new durable subscription, which waited for every shard. The same wait was older at the bridge's start, where one shard that was down held up the events of the others.

**Fix.** Events use the subscription that commands use, which begins on each shard by itself. A shard that has not begun is sent no acknowledgement, and the record of what went ahead is kept until all have begun.
The bridge no longer knows its first place at once. So it ends when two subscriptions in a row have failed from the same places, which is one try later than before.

**Test.** `DeniedEvents.ComeThoughAnotherShardIsDown` covers both the mended rules and the start. No test waits the ten minutes of the record.

## A denied event that a change had dropped was tried for ever

The same model found it (`dropped-denied-event-is-tried-for-ever`). After `apply --stop --drop-messages` had removed the denied member, the bridge tried its own copy of the event each second, and never acknowledged again.

**Cause.** Only a new subscription forgot the denied topics, and a change carries the old one on.

**Fix.** If a topic is denied, and the subscription has crossed a change, the bridge subscribes again. What is still kept is denied anew.

**Cost.** Each topic that is still denied is named again, and costs one more reconnection.

**Test.** `DeniedEvents.AreForgottenOnceAChangeHasDroppedThem`.
