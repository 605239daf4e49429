# A durable subscriber took a new port's messages for repeats

**Found by** a model testing the clients from outside (`clients7-durable-drops-readded-ports-messages`).

**How it showed.** A port sent a message tagged 500 s ahead. One `apply --stop` removed it, and another added it again. A running durable subscriber acknowledged its later messages unseen.

**Cause.** After a change, a subscription filtered by the highest tag that it had ever had under an output's name, for good.

**Fix.** It forgets an output's tags as soon as no repeat can come:

- at a change, if all that it received is acknowledged and that is saved;
- at a change, if the new generation or any that it missed lacked the output;
- when a lower tag comes after all that the change carried.

Reading or acknowledging a message of the earlier output then sets no mark.

Filtering only among the carried messages was the first idea. It is too little, since a further change carries the new port's messages too. Keeping each unacknowledged tag would take memory without bound.

**Tests.** `AddedAgainTest` in `python/tests/crossing_test.py` has a running subscriber, and one that is paused through three changes. Both failed without the fix.

**Elsewhere.** The bridge's event routes use the same subscription. One case is left, by reading and not tried. One change renames a port and gives its name to a new one, while the subscriber has unacknowledged messages of it with later tags. The subscriber then neither acknowledges nor hears the new port before a further change. To mend that, a change would have to tell clients which queues it ended.

**Cost.** A durable subscriber asks one question for each generation that it missed, so it needs their folders, as other subscribers do. `FindEndedPorts` has one more field. No stored format changes.
