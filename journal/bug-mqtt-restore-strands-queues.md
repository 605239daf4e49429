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

**Open: a silent broker** (`silent-broker-after-restore-drops-backlog`), found by a model testing this fix from outside. If the broker is paused for 15 s as the bridge starts after a restore, the first 11 or 12 of 400 confirmed readings count as `repeated`. They were not saved before this fix either.
`share_list` swallows its timeout, so the bridge's own queue passes `may_be_read` before the list is known, and is read ahead of the listed ones. No fix has been tried. One would ask `may_be_read` again after `note_broker_in_reach`, where every shard's queue would also have to wait for the list.
