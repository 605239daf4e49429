# Moving a copy

With one copy dead, one more restart halted a shard until an operator came. Three nodes of eight must be lost a minute apart with no operator, and each be made up for within 30 s.
The code is in `replication/membership`, `shard/move` and `node/holdings`.

## Who decides

| Option | Why not |
|---|---|
| Raft's change of members, in force when it is appended | It takes two steps to replace one of three, with four copies or two in between. A roster that is in force and then overwritten must be undone, and the restart rule would have to wait for copies that may never have been members. |
| A roster agreed beside the log, by version and term | Votes and the restart rule would both have to carry accepted rosters. That is a second consensus. |
| **A record in the log, in force once it is committed** | Chosen. A committed roster is never taken back, so anybody may pass it on, and the highest version wins. |

In force at the commit is unsafe in Raft, since the old and new majorities need not meet. Here the restart rule closes that gap: to the consensus the newcomer is an empty disk, which does not count until both other copies have answered it.
They answer only once the fence is on their disks. So the consensus gained one call, and still knows only three numbered copies.

A leader may still hold a committed roster back. Without that, a leader that logged a move and then lost its disk left the next to commit it, and the shard halted with two empty disks.
5 of 20,000 seeds of the replication simulator ended so. A roster now comes into force only while both copies that stay are current.

Working through old disks gave three more rules.

- **A frame states its sender's roster, and one from a later roster is not heard.** Otherwise a copy that had forgotten the fence could pass the restart rule on the word of the former holder and of a copy that knew better.
- **A holder is a node and a version.** A node that was frozen through two moves may be named again, and its old process must not pass for the new tenure.
- **A fenced log never saves a roster that names its node again.** The first draft did, and that log would then have been taken for the new tenure's.

The newcomer is the one empty disk that a shard survives, so moving a sound copy risks as much as replacing its disk. Filling a fourth copy first would shorten that, and needs a role that neither votes nor counts. It was not built: a copy of the port fills within one inspection, 0.25 s.

## No keeper

The design called for a replicated keeper of the placement. It would have to be repaired too, would be asked by everybody, and would decide nothing: a shard's majority already does.
What is left for it is to say where a shard is, and committed rosters need no authority for that.

| To find a shard | Cost |
|---|---|
| A keeper | One more shard whose loss stops all repairs, and a fan-in of the cluster's size |
| Gossip of all rosters | Every node hears of every move |
| **Tell the linked shards; answer stray frames; search outward from the planned node** | Chosen. It follows the shard's links. Copies move to the nearest six nodes, so a search is short. |

A test counts the frames of one repair on 16 and on 256 nodes. One thing does still grow with the federation: the new holder reads its shard's part out of the whole plan, on a thread of its own.
Sending the part with the invitation would cost the leader's thread a megabyte of encoding. It belongs in the shard's log, which live changes will need anyway; ids are still positions in the plan.

## When, and where to

Each leader chooses alone, from offers. Three leaders that lose the same node would all choose the same idle one, so a copy waits one more second for each place that it has in its shard, and later offers count the earlier moves.

The first version never moved a copy back. A rolling reboot would then have emptied each node in turn, and left the last with nothing. So a copy returns once its planned node has answered promptly for 30 s, and a drained node is given 5 min.
Moves that are not repairs wait while any node of the shard is drained, since they need both of the other copies.
The same trial keeps a copy away from a node that limps: a node whose answers come late never proves itself, whatever it thinks of its own health.

A wrong count made every follower seem silent for one inspection. With `repair_after` at 250 ms in the simulator, copies then moved without end. Two seeds of 1,500 failed, for never being at rest, and none for safety.

## Evidence

**Spin** (`tests/spin/moving.pml`): four machines, one move, two terms, two entries and one restart or lost disk hold in 12.5 million states. It fails as it should with no fence, a fence that a restart forgets, frames that state no roster, and a newcomer that hears from one copy.
It has no heir and no second move.

**Random faults.** The replication simulator passed 21,000 fresh seeds with moves between five machines, old and empty disks in mid-move included. The full simulator passed 3,000, and 400 more after the last change. They make about one move for every five seeds.
It also found a replica's own copy of its spec being freed while the side thread still read it.

**Planted bugs**, in the replication simulator with five machines:

| Bug | Failing seeds of 1,500 | Scenario tests that fail |
|---|---|---|
| Move a copy while another is behind | 381 | 1 |
| Adopt a roster before its commit | 92 | 0 |
| No fence | 6 | 3 |
| The fence is not saved | 1 | 2 |
| Hear a frame from a later roster | 0-1 | 1 |
| Answer the newcomer before the fence is on disk | 0 | 1 |
| Hear an earlier tenure; keep answers of a former holder; keep an old log for a new tenure | 0 each | 1 each |

The scenarios for the last row and for the later roster were written after the bugs had slipped through. As before, random faults are weak where a bug needs three things at once.

## What the brakes feel

The port on 8 nodes with `--verify`, on a 32-core machine that was overloaded by other work, with logs on its one disk. One run a row; none had a violation.

| Run | On time, % | During the repairs |
|---|---|---|
| Scale 0.25, one node lost | 100 | No timeout. The five copies moved 16.0-18.1 s after the loss, and each was filled 0.25 s later. |
| Scale 0.1, three nodes a minute apart | 99.83 | **3,800 timeouts** in the two seconds of the second repair |
| The same on another seed, after the change below | 99.993 | None. All 152 timeouts were in one stall of 20 ms, 12 s after a repair. |
| Scale 1, one node lost, twice | 98.4, 99.74 | 0 and 1 timeouts. All but a few others came from a start that ran late. |

A follower acknowledged nothing while any write of its ballot was pending, and the roster is in the ballot. So work under a lease, which otherwise ignores a slow disk, waited for one sync of the only follower that was left.
A scenario test showed that, and acknowledgements now wait only for terms, votes and cuts. The second row was not traced, so that it had this cause is a guess.

A third run at scale 1 took 8 s to start, and its node was lost at 4 s. Shards stood still to the end, and four copies moved. We take it that those shards had not been founded, and waited under the restart rule; their status was not read.
