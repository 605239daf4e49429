# A failover parted a `together` group

**Found by** a model testing the planner from outside: `order-together-parted-by-failover`.

**Cause.** A group with and without deadlines is two shards. Each elects its leader alone, and the planner gave them opposite first choices to spread the load.

| Option | Why not |
|---|---|
| One shard for the group | Slow or Python members would run on the thread that keeps deadlines. |
| The same order of copies | The copy with the longer log wins an election, and that differs between shards. |

**Fix.** The planner gives such shards one order, and has the others follow one of them (`ShardSpec::follows`). A copy that follows behaves as if drained unless its node serves that one. So it is elected, or handed the lead, where that one is.

**Cost.** The followers take over after the first has, and at worst two election timeouts later. A node's load is spread less evenly in a failover. A federation that an earlier release planned keeps its plan until a `change`.

**Left.** Shards move one after the other, so for that moment they may be on two nodes. A member that is pinned, or has one copy, cannot move, and the others go on without it.

**Tests.** `Restarts.ATogetherGroupOfTwoShardsIsLedFromOneNodeWhateverHappens`, and a case of `Placement`.

## It was undone

**The bug is open, and the fix above is only in d790c86.** A model testing that found two standstills, each worse than a parted group:

- `follower-led-by-copy-without-code`: a following shard elected the copy that lacked its code, and had no leader for good with all nodes up.
- `follower-stays-on-stalled-disk`: a busy shard that followed a quiet one could not leave a stalled disk.

Following reused the flag of a drained node, so the copies away from the first shard's leader said that they could not lead. It needs a rank of its own, below lacking code and disk trouble, and a way for a follower's trouble to move the first shard.
