# Placement

The planner has to cut 20,000 to 200,000 federates over 1 to 1,000 nodes. On small nodes packets run out before cores do,
so the number of peers matters as much as the load. Unless a run is named, figures are estimates from `tagwarden plan --json` on the port with
seed 1, not from runs. They are from before the planner joined [budgets' paths](short-paths.md) into bundles.

## `apart` and `pin`, which METIS does not have

Each lidar must be on another node than its fusion. Dropping those edges would leave 3,000 loose vertices that METIS
scatters as filler, so every node would hear lidars from every other. Instead the edges stay, the lidar lands beside its
fusion, and then steps to the next node in a ring. Every node gives and takes about the same load (the busiest is 1.03
times the mean on 8 nodes), and the next node holds its copies anyway, so no peer is added. Settling the groups breadth
first makes two nodes enough for the yard's chains.

All that is pinned to a node becomes one vertex, and parts are matched to nodes afterwards.

## Which METIS

Recursive bisection was the first choice, for its tighter balance. It parted sinks from their only sender, and each such
cut takes a hop from the maxwait of a whole zone.

| Scale, nodes | Method, imbalance allowed | Busiest / mean | Most peers | Guards parted from their drive | Fusions at 19 ms |
|---|---|---|---|---|---|
| 1, 100 | recursive, 1% | 1.12 | 42 | 16 | 442 |
| 1, 100 | k-way, 3% | 1.06 | 37 | 1 | 0 |
| 10, 1,000 | recursive, 1% | 1.25 | 243 | 103 | 1,864 |
| 10, 1,000 | recursive, 3% | 1.27 | 253 | 68 | 1,409 |
| 10, 1,000 | **k-way, 3%** | 1.11 | 145 | 11 | 3 |
| 10, 1,000 | k-way, 10% | 1.19 | 153 | 19 | 231 |

On 4 and 8 nodes neither method is clearly better. Recursive bisection is in d4a85f6, and bc40ccc replaces it.

## Counting packets

On 500 machines the busiest node had 10,000 packets a second against a median of 2,800. METIS balances events and counts each message that is cut. But a link sends a packet at each tick whether it
carries one message or a thousand, and on those machines a packet costs as much as several hundred events. An even load is three machines a node on 1,000 nodes, so nearly every zone was in scraps.

The first cure made the units round a hub look lighter and cut again (last in 92d1d58). That took the busiest shard with deadlines from 139 links to 59, did nothing on 100 nodes, and left small zones split.
It is the "before" below. On more than 8 nodes the planner now does this (75ef472):

1. A unit joins the neighbour that it clearly prefers, in rounds. That finds machines, then zones. One that is torn waits: a fusion is tied as much to a guard in another zone as to its own, and would bridge the two.
2. METIS cuts a group only if it has over 150,000 events a second. The largest zone makes three pieces.
3. METIS cuts the pieces into as many parts as their load needs. Single pieces then move while that lowers the sum of the cubes of the nodes' burdens, in which a link counts by its fastest tick.
4. Heavy nodes alternate with light ones in the ring, since neighbours carry each other's copies and lidars.
5. Each node that is still idle gets the unit that adds least. In the port those are yard stages. Small clusters once had a rule of their own for this; the port's plans are the same without it.

| Scale, nodes | Packets/s: median, most | Peers: median, most | Links of a shard with deadlines, most | Crossings on a brake's longest path, mean | Nodes behind a brake, mean |
|---|---|---|---|---|---|
| 1, 16, before | 7,100, 7,900 | 14, 15 | 32 | 1.4 | 3.6 |
| After | 5,900, 6,800 | 12, 15 | 28 | 1.1 | 2.1 |
| 1, 100, before | 4,400, 7,400 | 12, 38 | 37 | 1.9 | 7.6 |
| After | 2,600, 4,200 | 8, 38 | 23 | 1.4 | 2.8 |
| 1, 500, before | 3,100, 9,100 | 6, 61 | 51 | 2.7 | 12.4 |
| After | 1,000, 4,400 | 3, 25 | 24 | 1.4 | 3.4 |
| 1, 1,000, before | 3,000, 10,200 | 6, 121 | 59 | 2.9 | 15.3 |
| After | 1,000, 4,500 | 3, 25 | 24 | 1.4 | 3.8 |
| 10, 1,000, before | 4,400, 9,400 | 13, 145 | 53 | 1.8 | 8.7 |
| After | 3,100, 5,500 | 11, 183 | 33 | 1.4 | 2.9 |

The last two columns are over every seventh drive. Seed 2, which was not looked at while designing, has at most 5,300 packets on 100 nodes and 5,000 on 1,000. Plans for up to 8 nodes are as they were.

On 100 one-core machines, in neighbouring runs of 15 s, the old placement had a median of 4,500 packets a second and at most 7,200. Four runs of the new, on a later build, had 2,800-2,900 and at most 4,100-4,400.
The most sockets fell from 251 to 167.

The estimate at first had only parcels, acknowledgements, entries and receipts, and the median node had 1.2 to 1.4 times that. One fitted term, an exchange with each follower at each beat, removed the bias.
We did not find what those packets are. It was fitted to these same runs. The earlier run on 500 machines, with 2,800 and 10,000, is the only check from outside them. Node by node the correlation is 0.75 to 0.8, partly
because the quicker follower gets most of the packets, and no plan knows which that is.

The price is an uneven load. At scale 1 on 1,000 nodes most lead only a yard stage or some lidars, so that run says little about 1,000 busy machines. And at scale 10 the ledger has more peers than before: see below.

A link's ends still call all three copies of the other. Those sockets are silent, and without them a takeover would begin with a TLS handshake on every link. That was not measured.

## Time to plan

Ten times the federates on ten times the nodes first took 13.3 times the processor time: 0.15 s and 1.97 s. Once METIS saw pieces, and the graph's cycles were found once and not for each pass over the budgets,
it was 0.11 s and 1.49 s, which is still 13.5 times (medians of five, alternately, on a busy box). The profile looked flat, and we blamed the cache and left it.

Subtracting ten times the small profile from the large one, function by function, showed where. The budgets make up to nine passes, and `plan` repeats them to explain the result. Each went through a heap and fetched both ends'
declarations for every connection, which was over a quarter of the time at 200,000 federates. They now share one flat list in the order of the sweep, and a heap only for turns that a cycle repeats. The traffic estimate's second pass visits only
the federates whose inputs changed. Medians of nine, alternately: `plan` went from 0.116 and 1.54 s to 0.100 and 1.14 s, which is 11.4 times, and `check` from 12.0 to 10.8 times.
What is over ten is spread over METIS and the passes that still read the declarations, of which the larger plan has more than the cache holds.

## Copies

The leader's two neighbours in the ring cost each node two peers; the next two nodes would cost four. A node's shards
alternate which neighbour comes first. A node with one realtime thread has one realtime shard, so all of that load still
goes to one neighbour. Halving the shard would spread it, but would put a commit on paths that now have none; this was not
measured.

## Billing's hubs

At scale 10 the busiest bulk shard has 179 links, and had 142 before packets were counted: accounts follow their 150 tallies, and the ledger hears them all. Weighting
ties between bulk federates ten times more, and those from realtime to bulk a hundred times less, only took the most peers
from 145 to 105, and raised the 99th percentile from 67 to 91. It was dropped. The planner overrates a tally 200-fold,
because it cannot know that moves are rare, and so never packs tallies. These links carry little but frontiers, so sending
those less often to shards with no deadline looked the better cure, and [that was built](scale.md).
