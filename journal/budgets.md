# Deriving maxwaits from budgets

When a node dies, the fusions that lose a lidar must time out, their zones and guards on other shards must not, and the
brake decision must still be out in 40 ms. In calm, nobody may time out.

## Share the slack

By arithmetic, for the yard's twelve stages on alternating nodes under 100 ms:

| Rule | First stage waits | Last stage waits | When the first stage times out |
|---|---|---|---|
| The same everywhere | 91 ms | 91 ms | All eleven after it time out too. |
| Divided evenly | 7.6 ms | 91 ms | Nothing else does, but it is blind after 7.6 ms. |
| Backwards, one hop each | 47 ms | 91 ms | Nothing else does, as long as a hop takes under 4 ms. |
| **The same, with margins** | 30.5 ms | 91 ms | Nothing else does. |

Then on real processes: a source and twelve stages at 50 Hz, each hop to the next of 4 nodes, 3 copies, logs in memory, 101 late ticks. In calm the chain takes 5.5 ms at the median.

| Maxwaits | The source 120 ms late | The eleventh stage 600 ms late |
|---|---|---|
| 40 ms each | 1,206 timeouts and as many tardy messages: all twelve stages are blind | |
| 40, 80, ... 480 ms | 101 timeouts, lag 45 ms | 101 timeouts, **lag 481 ms, none on time** |
| `auto` (then 36, 41, ... 91 ms) | 101 timeouts, lag 41 ms | 101 timeouts, lag 92 ms, all on time |

Staggering looks harmless while only the head is late. It fails when the trouble is near the end.

## For each federate, not each bank

One value for a bank would be set by its worst member. On 8 nodes 55 fusions have two hops ahead of them and get 17 ms, while 2,124 have none and get 25 ms.
Hops are counted between shards and not nodes, because a
failover moves a shard but never changes its members.

## Margins

At first maxwaits were exactly one `hop` apart across shards, and equal inside one. Both were wrong on real processes.

**Between shards.** With 1 ms of delay and 3 copies, tardy records showed a commit of about 2.7 ms and a crossing of 1.2 ms. So the 4 ms that stood for a p99 was the median, while the yard
left 47 ms of slack unused. A larger default `hop` would refuse budgets that can be met, and 6 ms would leave the fusions before a yard chain 13 ms. So the planner spends what slack there is, for each budget.
[skew.md](skew.md) has the figures.

**Inside a shard.** A sender that can run always runs before its receiver times out, so equal maxwaits cause no timeout. But when a late lidar's fusion timed out at 31 ms, its zone and 200 guards
all began their work at their own deadline. The port at scale 0.5, with a tenth of the lidars 60 ms late for 3 s, run back to back on a loaded machine. The last two rows also have [deadlines that interrupt a sweep](holds.md).

| Margins | Brakes on time | Lag p99.9 | Overruns |
|---|---|---|---|
| None | 99.69% | 45.0 ms | 3,377 |
| Between shards, up to a hop and a third of the slack ("Spend a third of a budget's slack on margins between maxwaits", db7fc5a) | 99.72% | 44.3 ms | 3,327 |
| **Inside shards too, up to half a hop and half of the slack** | 99.97% | 36.8 ms | 621 |

A third of the slack gave the yard only 1 ms a hop, and a half gives it 1.5 ms. With skew and delay at scale 0.25 that was 50 knock-on timeouts against 26, from 1,025 first ones.

The price is patience: most fusions wait 25 ms for a lidar and not 31, the shortest wait is 17 ms and not 23, and the first yard stage has 30.5 ms and not 47. Planning 200,000 federates takes
2.7 s and not 2.0, for up to seven more passes.

Giving the first hops more than the last was turned down on paper: a pause can hit any stage, and the path's first hops are the lidar's and not the yard's.

## Cycles

Latest starts are shortest paths, with delays positive and hops negative. A loop of microsteps across shards is a negative
cycle and has no shortest path. Refusing it would forbid budgets on request loops; ignoring delayed edges would lose the
yard's way back to its zones. So a bound is not taken if its path already contains the federate. Looking back is limited to
256 steps and each phase to 16 visits, to keep huge cycles linear; past those limits a cycle may be counted more than once.
