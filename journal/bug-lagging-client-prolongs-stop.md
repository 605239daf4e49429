# A client with old tags held `apply --stop` for its whole timeout

**Found by** a model testing the clients from outside, as `lagging-client-prolongs-stop`.

**How it showed.** A client steadily sent tags from before the stop, and a guard gave no command for the 30 s of `--timeout`.

**The cause.** After 2 s the stop waits only for shards to come to rest. But the port went on taking those tags, so its shard never did.

**The fix.** From then on the coordinator's looks say that it has given up on clients. A leader that hears so turns away frames that begin before the stop, as a full shard does, until that stop is over. The client sends them again after the change.

| Option | Why not |
|---|---|
| End the stop after 2 s, whatever the shards do | A shard with a backlog of its own would be cut short, and the change would need the old code. |
| Turn all frames away | Promises and stamped messages hold no stop up. |

**The tests** are `LateClient.*` in tests/recovery and `StopTally.TellsABusyShardOnceItHasGivenUpOnClients`.

**The cost.** Such a client gets no receipts from then until the nodes are back, and what it has left is work from before the stop. Protocol 5 has one more field.
