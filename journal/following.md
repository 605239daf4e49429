# Clients follow a takeover

## The problem

An heir takes over in 10-15 ms, but a client noticed only after 50 ms of silence, and then had to shake hands with the new leader. A client that alone had lost the leader noticed nothing to follow:
with one node of 4 cut off from its gateways for 2 s, 7,289 decisions were missed at scale 0.05, and the longest gap was 1,970 ms.

All figures are from one shared 32-core box at a load of 20-60, on which calm runs have stalls of 5-30 ms too. They are single runs unless a range is given.

## Being told

A client keeps a connection to every copy of a shard with deadlines, and the copy that begins to serve says so. A connection to the heir alone would save a third of the sockets,
but the heir changes, and a handover or an election may go to the third copy.

| Scale 0.3, 8 nodes, 16 gateways | Waiting for `patience` | Standing connections |
|---|---|---|
| One node paused for 300 ms: on time, longest gap | 99.776%, 70 ms | 100%, 0 |
| Gateways' cores in calm, three runs | 1.57-1.74 | 1.75-1.84 |

The first column is the same build with the standing connections and the quick watch switched off.

A publisher used to wait for the answer to `OpenSession`, which takes a commit, before it sent again. Its items have their numbers by then and the shard passes over what it has, so now they go right behind it.
That saves one commit, which here was within the noise.

## A client that alone has lost the leader

| Option | For | Against |
|---|---|---|
| The client complains, and the leader hands over | Little code | One bad radio moves the lead for every vehicle, two clients can want opposite things, and any certificate could do it at will. A pinned shard cannot. |
| Another node splices the client's TCP bytes through | No change in the shard | A handshake in the middle of the fault |
| **A follower passes frames on** | Its connection is there already, and a false alarm touches one client | The frames share the link with the log, so they need bounds both ways |

Only the last was built. It took the run above to no miss and 99.885% informed (scale 0.1, 4 gateways). With the quick watch off, so that the client waits 25 ms three times, the gap at scale 0.3 was 100 ms.

The client learns its leader's rhythm and round trip, as the median of the longest waits in five short spells. A mean would be wrong, since frames come in bursts at each tick.

Three things had to be put right:

- A leader that was only stalled answers the client and the follower's probe in one turn, and the probe's answer can win. So the client waits once more before it takes the detour. Two to four needless detours in 7 s remain among 130 links on the busy box.
- At a start, 41-135 links took a detour round a node that was only busy with handshakes. A link that has never had a leader now waits for 1 s. That left 0-20.
- An `OpenSession` that was held up on the abandoned connection arrives when the path heals, and would take the session from its own publisher. Each now has a number, and an older one is refused.

Each link first set its own timer, which cost the gateways 19-30% more than before. On a shared grid it is about 7%.

## Beside etcd

`./dev bench gap`: a Python client, 1,000 writes a second, three copies on the disk. etcd 3.4.23 has an election timeout of 20 ms and pre-vote, and is written to only through its survivors.

| Longest gap, ms | Leader frozen | Leader killed |
|---|---|---|
| etcd, 4 runs | 24.8-29.9 | 24.9-67.3, and 22-35 writes never answered |
| A budget of 40 ms, 5 and 4 runs | 14.3-15.9 | 7.8-20.6 |
| A budget of 10 ms, 5 and 4 runs | 10.6-12.4 | 7.2-14.4 |

So half of etcd's best gap is met with the tight budget, and missed by 2-3 ms with the loose one. Of those 15 ms, 13-14 pass before the heir serves: one and a half allowances of 8 ms, the vote and a commit. The client adds 0.7-2.
The two slowest kills with the loose budget fell in spells when the box stalled for 20-150 ms again and again.

Handovers first showed gaps of 16-19 ms although the new leader served after 1. I suspected the client's timers. It was the [ceiling](frontiers.md) of the stamped port: a new leader may not stamp before it.
With a busy shard's ceiling 10 ms ahead, they are 6-10 ms. A fault at a whole second always met the ceiling at one phase, so the benchmark now strikes at random.

## Not shown

- At scale 1 with 16 gateways, the shared box missed decisions in calm too, so those runs say nothing either way.
- The simulator's clients neither watch nor take detours. Unit tests and real processes cover both.
