# One denied topic cost a whole bank its commands

**Found by** a model testing the connectors from outside (`denied-topic-stops-other-devices`). The broker's rules lacked `brake/1`. Of 100 commands each, `brake/0` got 10 and `brake/2` none, and lost ones counted as `sent`.

**Cause.** With the advised settings, Mosquitto hangs up at a denied message, also at QoS 0. The bridge rested 500 ms, and met the same topic in its next burst.

**Fix.** A pong clears the topics that were written before it (`TopicTrials`). Those that a lost connection leaves in doubt go last in their burst, one by one, each with a ping. One that then ends the connection is named, and left out for a time that doubles from 0.5 s to 32 s.
Its commands count as `rejected`, and the bridge connects again at once. The two sound topics now get 100 and 98.

**Not taken.** A command at QoS 1 would get a plain answer, but the broker could then queue it for a device, or send it twice.

**Cost.** A round trip after a burst with a new topic, and one for each topic in doubt after a lost connection. Each new try of a denied topic costs the commands that fall within one reconnection. Two outages in a row can leave a sound topic out for 0.5 s.

**Open: events.** A denied event still holds up its whole route, which names the topic and loses nothing (`denied-event-holds-up-its-bank`). No fix was built.
A durable subscriber has one place, so to send the others ahead would repeat all of them, however old, at each restart. To set the denied ones aside would mean that they are never sent. It needs a saved place for each topic.

**Test.** `OutgoingFaults.ATopicThatTheBrokerDeniesKeepsNoOtherMembersCommandsBack`, which failed before.

## The regression: a broker's restart cost a bank its brakes

**Found by** a model testing this fix from outside (`broker-restart-drops-banks-brakes`). No topic was denied, the broker was 2 ms away, and the deadline was 100 ms. After a restart of the broker, five commands reached 31, 64, 91, 120 and 154 of 200 machines.

**Cause.** A burst has no pong until the next one comes. So any lost connection put all its topics in doubt, and each then took a round trip of its own.

**Fix.** A topic that the broker has taken before only becomes new again at a loss, and new topics are written together. Those in doubt, as after a cut during that trial, go in groups of 1, 2, 4 and so on. Only one that was tried alone is left out.

**Not taken.** Undoing the first fix would bring its bug back. A ping while idle would not help a broker that restarts under load.

**Cost.** After a cut during a trial, 200 topics take 8 round trips, once. Finding a denied topic in a large bank takes a few more bursts, each of which loses the commands behind it. One that is denied after it was allowed takes one more reconnection.

**Tests.** `TopicTrials.AnOutageMakesNoSuspectOfATopicThatTheBrokerHasTaken` and `OnlyATopicThatWasTriedAloneIsLeftOut`. No test counts the groups' round trips.
