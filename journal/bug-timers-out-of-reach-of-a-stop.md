# Timers that were out of reach of a stop tick through its pause

What this left open, and the waits that it added, ended with [agreed-stops.md](agreed-stops.md).

This is what [bug-shards-guess-at-stops.md](bug-shards-guess-at-stops.md) left. A model reproduced both cases on real nodes. In both, `stop` had exited with 2.

| Case | Ticks of a meter that heard of the stop, and of one that did not |
|---|---|
| A node is dead through the stop, and starts 6 s before the deciding shard | 9 and 70 |
| A node runs on, cut off from `stop` and from its peers | 90 and 125 |

**Cause.** Take two runs. In one, the other nodes are stopped. In the other they lose power, or only the network. The lone node hears the same in both, which is nothing. In the first it must leave ticks out, and in the second it must make them. A tick cannot be taken back, since sinks have acted on it.
So the only right answer is to wait for the deciding shard, and the only choice is which timers can afford that.

## Fixed: a node that starts first

Only timers upstream of a `complete` federate waited. Now so does every timer that has no `skip` and feeds no maxwait, deadline or budget, if the deciding shard has three copies. With fewer, one lost node would hold every timer for good.

**Tests.** `DecidedStopFor.AFeederWaitsForTheDeciderHoweverLongAndSaysSo` without `complete`. The simulator's check of stray ticks covers these timers too. The test that had such a timer go on now gives it a budget. The first fails without the fix.

**Cost.** After a start or an outage of over a second, those timers stand until the deciding shard has a leader in reach. Then they catch up.

## Fixed: a shard that was never told

A model that checked its record of a cluster found two more ways, with no partition between the nodes. They close `record-stop-that-misses-one-node-halves-picture` and `record-second-ctrl-c-halves-picture`.

| How it showed | Cause | Fix |
|---|---|---|
| Only the operator's host could not reach one node. About 110 bills had one meter of two. | Only the coordinator told shards of a stop. | A worker that leads timers asks the decider twice a second, and is answered only during a stop. A shard that is past the tag halts where it is, and the decider moves the tag there. |
| A second Ctrl-C on slow disks. About 14 bills lacked a meter. | The stop was suspended before the decider had committed its tag, so nobody else had been told. | Before it suspends, the coordinator has each shard in reach halt, for 5 s at most. |

To move a suspended stop's tag past the nodes' exit was turned down. Each stop with a dead node would bill its whole timeout, and a shard with one copy would still run on.

**Tests.** `DecidedStop.AShardThatOnlyTheCoordinatorCannotReach...` and `Stops.OneThatIsSuspendedAtOnce...`. The first fails without any one of listening, halting past the tag and moving it, and the second without the halt before a suspension.

**Cost.** Protocol 3: two fields of `StopQuestion`. Six small frames a second from each such worker. A stop that gives up within a second may still end before a shard that it cannot reach has heard.

## Open

**A timer with a deadline, on a node that starts first.** To wait would make a pinned guard's brakes depend on two other nodes. With `skip` it makes up no pause.

**A shard that runs on.** Nothing prompts it to ask, so it would have to wait at every tick.

| Option | Verdict, on paper |
|---|---|
| A lease from the deciding shard | Each loss of that shard, and each partition, stops timers on healthy nodes. A crane's timer feeds both its brakes and billing. And the stop's tag would have to be past every lease, after the others have halted. |
| No gap if a shard with timers was out of reach | Every meter would then bill the whole pause, also when that node was merely dead. |
| At the next start, begin the gap where the last shard stopped ticking | Bills would be whole, but hold the pause, and all timers would wait for every node. |
| Drop what the stray ticks sent | It was saved, and the sender's state and sinks have it. |

A second reading of both cases found no way round the argument under **Cause**, and nothing was built. The second case also came with no partition: three nodes on one starved core, of which none answered `stop` in time, ran a tick past the suspended stop's tag.
A third reading agreed: the lone node hears the same in both runs, so only waiting is sound.
