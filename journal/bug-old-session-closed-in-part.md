# A session from an earlier release was closed in part

Found by a model testing the clients from outside: `clients/old-session-closed-in-part`. After an upgrade, `close_session()` left the counts on each shard whose ports the closer had not looked up, and the name's next user skipped that many messages.

**Cause.** A close visits the shards that the session's [home](session-homes.md) lists, and formats 1 and 2 listed none. The home may never have heard of the name.

| Option | Verdict |
|---|---|
| Always visit every shard with an ingress port | One crane that is switched off would block every close, in new federations too. |
| Keep a record of each closed name at its home | The names would never be freed. |
| Go by the format of the `plan` file | A replacement folder has a new one. |
| Visit them all only if the home's log has had an earlier leader | Taken. |

**Fix.** `Resume` and `Checkpoint` say whether sessions are listed, and older records read as "no". The home tells the publisher, whose close first opens every other shard with an ingress port. That gives old counts the present birth, so they are void
even if the closer dies. These shards are not listed, since that takes room, which a close must never need. A `change` lists every session, and ends it.

**Cost.** A byte in each of those records. In an upgraded federation a close waits for every shard with an ingress port, until its next change. A publisher sends nothing once its close has got that far.

**What is left.** A replay of an old session still does not notice a whole shard that it leaves out; no message is skipped or doubled by that. A home that never had a leader under the earlier release takes the federation for new.

**Test.** `StoppedFolders.ASessionIsClosedAlsoWhereItsHomeHasNotListedIt`, on the folders of both releases.
