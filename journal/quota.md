# Making the quota hold

## The problem

Users set a quota so that billing cannot fill the disk that the brakes commit to. It failed them in three ways.

- A bulk shard paused only for a receiver that was silent. In a chain of three with the last one down, the middle one filled and refused more, and the first grew without end. A test asserted that.
- The default of 16 GiB knew nothing of the disk, which may be smaller, or shared by many shards.
- An only copy whose backlog had filled the disk stayed stuck after its receiver came back. It trims by a committed round of snapshots, and had no room to commit one.

## Options

Only the two marked were built.

| Option | Verdict |
|---|---|
| Drop the oldest messages | Breaks P2. |
| Pause any full shard | Two full shards can each need the other's next output. A pause also stops frontiers, on which a third shard may wait. |
| Give a paused shard a short turn now and then | No deadlock, but no cap either: a light shard does all its work in one turn. |
| **Run no tag later than those already sent** | A receiver refuses messages only while it has an earlier tag of its own, so the oldest tag anywhere always runs. |
| A ballast file, deleted when the disk is full | It must outweigh 64 MiB of uncommitted work for each copy, and any other writer may take the room first. |
| Trim by acknowledgements that are not logged yet | After a crash the log would start later than its round says it must. |
| **Lower the quota as the disk fills** | The disk never fills, so nothing is stuck. |

The first needed a change at the receiver. It refused a sender whose inputs were known past its oldest tag, but an input is also known by its delay or by a timeout.
Now the sender's own frontier must be past it too.

The lowered quota is eight times the free space, so one backlog can use most of a disk. With nothing reserved beside that, the test still ended stuck:
a shard that is let go catches up faster than the quota is checked. Hence the 128 MiB. It applies only to a shard with a backlog,
because a healthy leader on a filling disk does better to go on and hand over than to refuse its clients.

## A client that the shard waits for

A federate that waits for a client-tagged port queues its other inputs, and those can fill the log. The client was then refused, though only its messages could drain the queue.

| Option | Verdict |
|---|---|
| Take a port's messages up to the moment when the log filled | A client that replays old history would pass any quota. |
| Take them whenever the shard waits for that port | Refusing a client is what makes a ticking federate wait, so the quota would hold nobody. |
| **The same, but only while every reader outside the shard keeps up, and within 1 s of its oldest work** | Then only the shard's own queues fill the log, and these messages shorten them. |

That left the same knot across shards, found on paper and then built as a test. One shard has the port and a chatty federate. A shard downstream waits for the port by way of a third, fills,
and holds the chatter back. The first shard then fills with a reader that does not keep up, and refused the client for ever.

A receiver that holds a link back now says in its acknowledgements which tag it stands at. The sender treats that as its own oldest work, so it takes a port's messages up to 1 s past the earliest such tag.
A reader that is absent or merely slow still closes the door. This cannot jam, since the port that the federation's oldest tag needs is behind every such tag.
It cannot overfill the log either: a link is held only once all its channels are past that tag, so it gains at most that second of the port's messages.

## What is left

A shard with deadlines goes on past its quota, by choice. If that, or another program, fills an only copy's disk, it gives up its replay window and then waits for room.
