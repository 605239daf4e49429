# The list of nodes is logged, and the plan stays

**The problem.** The nodes were frozen in the plan, and so in its digest, in every folder and in every greeting. To add or retire a machine took a stop. A moved address had a mechanism of its own.
The code is in `model/node_list`, `model/node_map`, `node/gossip`, `shard/move` and `apply/balance`.

## Who decides

| Option | Verdict |
|---|---|
| Plan again, with a new digest | Every shard's cut would depend on the count of nodes, and every log would start afresh. That is what `change` is for. |
| Each shard logs its own homes | An edit would be many decisions, and a dead `apply` would leave half of it. Two at once could give one number to two nodes. |
| **One record in the shard that decides stops, with only the difference** | Taken. It names the version that it follows, so of two edits one is refused. Nodes keep their numbers, and a retired number is not used again. |

The list says only where copies *should* be. Where they are is still up to [the ballots](moving.md), so a node with an old list can delay a move but cannot lose an entry. Everything looks nodes, homes and spares up in one `NodeMap`.

## Who tells whom

If `apply` told every node, an edit would grow with the cluster, and a node that was down would need a second way. A node that hears news passes it to a few successors, and asks one of them now and then, or when a caller or a frame shows that it is behind.
A leader's status carries the list's version, so a client asks only when there is something new. Addresses travel the same way, but each node states its own, and they are not logged: a cluster whose decider has moved must still find it.

## Homes are a set

We first gave each copy its own home. But a new node that already followed a shard could then never take over its lead, and two copies that were to change places waited for each other. Now a copy that is at any home stays, and the first home leads, whichever copy it holds.

## Three copies throughout, nearly

| Option | Verdict |
|---|---|
| Evict, then refill | Going home did that. A shard had two copies for as long as its log took to send. |
| A fourth member that does not vote | Every rule of [vacant places](vacancy.md) counts to three, and so does its model. |
| **Fill the new home outside the consensus, with committed entries only** | Taken. To the consensus the new holder is still a disk that has never been written, so no rule changes. It merely finds little left to fetch. |

The shard commits on two copies while the place changes hands, for a few syncs. A filling first counted as level when it had reached the leader's end, which one simulated busy shard never let it do. It is now level once it has what was committed a moment ago.

## The planner is as it was

More shards than threads would give a new node something to lead. But each shard has its own syncs, and [more threads](threads.md) cost cores at the same load. So a new node takes copies and bulk leads, and a lead with deadlines only from a node that has several.

## Evidence

**Random faults.** A variant of `RandomFaults` fills each new holder first. 300 seeds passed, with 1,504 moves.

**The simulator**, from seed 2,000,000,000, adds and retires nodes with restarts, pauses and power cuts in mid-move. Of the first 401 seeds, one found the filling that never got level.
In six, the others had trimmed all that a filled log held before it got its place. The copy then empties its log and is refilled, as an old backup is, which the harness had taken for a halt.
A later seed cut all power and wiped a node that held another copy than its planned one. Only a copy that had joined was believed about that, and none could join without it. A disk that has never been written now takes any copy's word.

**The port**, once, at scale 0.05 on 4 nodes for 60 s, with `--changes --verify`. The machine was overloaded by other work, and logs were in memory. Adding a node took 6.7 s and retiring one 3.7 s, with 8 moves in all and no violation.
99.999% of the brake decisions were on time, and the only 6 timeouts came before the first edit.

## Found on separate machines

A node that waited to be added held one client, and exited at its first error: after every `apply --stop`, and when no node answered for 5 s. It now connects afresh. Only its first call may still end it, since that is how a wrong cluster file or a missing disk shows.

A node called a detour malformed, 39 ms before it got the list with the node that the detour named. That cost a warning and the frame, but no connection. It now asks for the list, and a third node refuses, so that the sender tries another.
By reading, no other frame between workers is judged so. A call from an unknown node is refused on purpose, and is made again within a second. A client with certificates likewise refuses a node that it has not heard of, until one that it knows gives it the list.
