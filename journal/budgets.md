# Deriving maxwaits from budgets

When a node dies, the fusions that lose a lidar must time out, their zones and guards on other shards must not, and the
brake decision must still be out in 40 ms. In calm, nobody may time out.

## Share the slack

By arithmetic, for the yard's twelve stages on alternating nodes under 100 ms:

| Rule | First stage waits | Last stage waits | When the first stage times out |
|---|---|---|---|
| The same everywhere | 91 ms | 91 ms | All eleven after it time out too. |
| Divided evenly | 7.6 ms | 91 ms | Nothing else does, but it is blind after 7.6 ms. |
| **Backwards, one hop each** | 47 ms | 91 ms | Nothing else does. |

## For each federate, not each bank

One value for a bank would be set by its worst member. On 8 nodes 55 fusions have two hops ahead of them and get 23 ms, 821
have one and get 27 ms, and 2,124 have none and get 31 ms. Hops are counted between shards and not nodes, because a
failover moves a shard but never changes its members. A hop inside a shard costs nothing; that rests on the core running a
sender before it times out the receiver, which the tests against the sequential reference check.

## What is thin

A fusion that times out has exactly one `hop`, 4 ms, to reach a guard on another shard, and `hop` is a p99. So about one in
a hundred of those crossings may cause a second timeout. A guard that times out at 31 ms has 9 ms to commit. The port has 19
ms of slack on its critical path, so a cluster file with `hop = "6ms"` would widen both margins and still leave every fusion
17 ms on 8 nodes. The defaults stay until runs with faults say which side is short.

## Cycles

Latest starts are shortest paths, with delays positive and hops negative. A loop of microsteps across shards is a negative
cycle and has no shortest path. Refusing it would forbid budgets on request loops; ignoring delayed edges would lose the
yard's way back to its zones. So a bound is not taken if its path already contains the federate. Looking back is limited to
256 steps and each phase to 16 visits, to keep huge cycles linear; past those limits a cycle may be counted more than once.
