# A named session has a home

A session used to be whatever each shard happened to hold under its name. Nothing could say which shards those were, or which of two publishers was the newer.

Now the name picks one shard, whose log has the holder's **epoch** and **lists** the other shards. The home is an ordinary lane of the publisher, and its record an ordinary `Session`, so commits, checkpoints and takeovers needed nothing new.

1. The publisher asks the home for its time and the holder's epoch. That changes nothing, so a dead publisher's late question evicts nobody.
2. Its epoch is the time at which it was made, or the holder's plus one unless it is surely the older. It opens the home with that. Every shard refuses a lower epoch.
3. It opens every listed shard, and has a new one listed before it opens that.
4. Closing takes effect at the home, first. The others are then closed too. If the closer dies, each discards its counts when it next sees another **birth**, the first epoch since the name was closed, and `change` leaves them behind.

| Option | Why not |
|---|---|
| Ask every shard that has an ingress port | Stores nothing, but one crane that is switched off would block every `publish --session`. |
| Each shard lists the others that it knows of | Needs no home, but misses a publisher that begins on a shard where the session has never been, such as one that only closes. |
| A counter at the home, claimed by compare-and-set | A dead predecessor's claim in flight makes the rightful one fail, and retrying lets a paused older one win. It also calls a publisher newer for having been cut off longer. |
| The client's own clock | One fast clock locks a name. Here an epoch that is ahead of the home's present is simply passed. |
| A "closing" state that the next publisher finishes | More states than the birth, and the next publisher would wait for shards that it does not need. |
| Numbering a holder's attempts | Another stored field. A publisher whose own late opening displaces it is just told to open again. |

The first form sent as soon as a listed shard was open. A model testing it from outside (`fix6-closed-session-lets-older-publisher-in`) paused a publisher between the listing and the opening,
while a newer one replayed and closed the session. That leaves no epoch behind, so the older saved everything again. Now the home must vouch for the holder once more after each first opening
(`Takeover.APublisherThatSleptThroughAClosingSavesNothing`). A record kept for each closed name would do it too, but names would never be freed.

## Cost

Three stored fields, 20 bytes in each `Session` record. A named publisher begins with up to four more round trips and three more commits, keeps a connection to its home, and cannot begin or use a new shard while that is down.
A name also takes [room](bug-sessions-fill-the-shard.md) at its home, and a session may use 4,096 shards. Nameless sessions and drivers have no home.

## What is left

A session of format 2 has no list. Each of its shards is listed when a publisher next looks up a port there, and all are at a `change`. Until then a replay does not see the others, and [a close visits all](bug-old-session-closed-in-part.md).
