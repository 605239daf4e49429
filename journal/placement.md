# Placement

The planner has to cut 20,000 to 200,000 federates over 1 to 1,000 nodes. On small nodes packets run out before cores do,
so the number of peers matters as much as the load. All figures are estimates from `tagwarden plan --json` on the port with
seed 1, not from runs.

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

## Packing a hot zone

At scale 1 on 1,000 nodes an even load is three machines a node, so the largest zone spans 67. After a first cut, the units
around any hub that reaches more than 8 nodes are made to look lighter, and the graph is cut again. With recursive
bisection that took the busiest realtime shard from 139 links to 44, and the busiest node from 4.5 to 7.1 times the mean,
which is still under 1% of the port. It made the busiest bulk shard worse, 92 links to 115. At 100 nodes it does nothing,
as each node already has more than a light load.

## Copies

The leader's two neighbours in the ring cost each node two peers; the next two nodes would cost four. A node's shards
alternate which neighbour comes first. A node with one realtime thread has one realtime shard, so all of that load still
goes to one neighbour. Halving the shard would spread it, but would put a commit on paths that now have none; this was not
measured.

## Billing's hubs

At scale 10 the busiest bulk shard has 142 links: accounts follow their 150 tallies, and the ledger hears them all. Weighting
ties between bulk federates ten times more, and those from realtime to bulk a hundred times less, only took the most peers
from 145 to 105, and raised the 99th percentile from 67 to 91. It was dropped. The planner overrates a tally 200-fold,
because it cannot know that moves are rare, and so never packs tallies. These links carry little but frontiers, so sending
those less often to shards with no deadline looked the better cure, and [that was built](scale.md).
